{{- if .Values.roll.enabled }}
{{- $name := printf "%s-roll" .Release.Name }}
{{- $sets := list }}
{{- $pods := list }}
{{- range $role := list "meta" "storage" "broker" "gateway" }}
{{- range $zone := $.Values.zones }}
{{- $set := printf "%s-%s-%s" $.Release.Name $role $zone }}
{{- $sets = append $sets $set }}
{{- range until (int ((get $.Values $role).perZone | default 1)) }}
{{- $pods = append $pods (printf "%s-%d" $set .) }}
{{- end }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - apiGroups: [apps]
    resources: [statefulsets]
    resourceNames: {{ toJson $sets }}
    verbs: [get]
  - apiGroups: [""]
    resources: [pods]
    resourceNames: {{ toJson $pods }}
    verbs: [get, list, watch, delete]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}
---
# Each change gives the job a new name, so Helm starts a new one and deletes the last, which may still be waiting.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-{{ list .Values (include (print .Template.BasePath "/nodes.yaml") .) (.Files.Get "roll.sh") | toJson | sha256sum | trunc 8 }}
  labels:
    app.kubernetes.io/instance: {{ .Release.Name }}
    app.kubernetes.io/component: roll
spec:
  template:
    spec:
      restartPolicy: OnFailure
      serviceAccountName: {{ $name }}
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 999
        fsGroup: 999
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: roll
          image: {{ .Values.image | quote }}
          command: [bash, -c, {{ .Files.Get "roll.sh" | quote }}, roll]
          args: {{ toJson $pods }}
          env:
            - name: LEDGERLINE_ADMIN_URL
              value: {{ include "ledgerline.scheme" . }}://{{ .Release.Name }}.{{ .Release.Namespace }}.svc:8080
            - name: PATIENCE
              value: {{ .Values.roll.patience | quote }}
            {{- if not .Values.insecure }}
            - name: LEDGERLINE_CREDENTIALS
              value: /etc/ledgerline/credentials
            {{- end }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
      {{- if not .Values.insecure }}
          volumeMounts:
            - name: credentials
              mountPath: /etc/ledgerline/credentials
            - name: token-keys
              mountPath: /etc/ledgerline/credentials/token-keys
      volumes:
        - name: credentials
          secret:
            secretName: {{ .Values.credentials.secret }}
        - name: token-keys
          secret:
            secretName: {{ .Values.credentials.secret }}-token-keys
      {{- end }}
{{- end }}
