{{/* What follows a pod's name in its address. */}}
{{- define "ledgerline.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "ledgerline.scheme" -}}
{{ if .Values.insecure }}http{{ else }}https{{ end }}
{{- end }}

{{/* The Services' port for MQTT. */}}
{{- define "ledgerline.mqtt" -}}
{{ if .Values.insecure }}1883{{ else }}8883{{ end }}
{{- end }}

{{/* Every name that the nodes' certificate must have, with commas between. */}}
{{- define "ledgerline.hosts" -}}
{{- $hosts := concat (list (printf "%s.%s.svc" .Release.Name .Release.Namespace) (printf "%s-gateway.%s.svc" .Release.Name .Release.Namespace)) .Values.credentials.aliases }}
{{- range $role := list "meta" "storage" "broker" "gateway" }}
{{- range $zone := $.Values.zones }}
{{- range $index := until ((get $.Values $role).perZone | default 1 | int) }}
{{- $hosts = append $hosts (printf "%s-%s-%s-%d.%s" $.Release.Name $role $zone $index (include "ledgerline.domain" $)) }}
{{- end }}
{{- end }}
{{- end }}
{{- join "," $hosts }}
{{- end }}
