{{- if ne (len (uniq .Values.zones)) 3 }}
{{- fail "name three different zones, such as --set zones={eu-west-1a,eu-west-1b,eu-west-1c}" }}
{{- end }}
{{- $domain := include "ledgerline.domain" . }}
{{- $scheme := include "ledgerline.scheme" . }}
{{- $etcd := list }}
{{- $members := list }}
{{- range .Values.zones }}
{{- $member := printf "%s-meta-%s-0" $.Release.Name . }}
{{- $etcd = append $etcd (printf "%s://%s.%s:7000" $scheme $member $domain) }}
{{- $members = append $members (printf "%q = \"%s://%s.%s:8080\"" $member $scheme $member $domain) }}
{{- end }}
{{- range $role := list "meta" "storage" "broker" "gateway" }}
{{- $values := get $.Values $role }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/instance: {{ $.Release.Name }}
      app.kubernetes.io/component: {{ $role }}
{{- range $zone := $.Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}-{{ $zone }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $values.perZone | default 1 }}
  # No node is ready until others run.
  podManagementPolicy: Parallel
  # Kubernetes would restart a node of every zone at once, so the job in roll.yaml restarts them.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/instance: {{ $.Release.Name }}
      app.kubernetes.io/component: {{ $role }}
      zone: {{ $zone | quote }}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: ledgerline
        app.kubernetes.io/instance: {{ $.Release.Name }}
        app.kubernetes.io/component: {{ $role }}
        zone: {{ $zone | quote }}
    spec:
      nodeSelector:
        topology.kubernetes.io/zone: {{ $zone | quote }}
      {{- if eq $role "gateway" }}
      # A gateway is of use only if it outlives a broker's machine.
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels:
                    app.kubernetes.io/instance: {{ $.Release.Name }}
                    app.kubernetes.io/component: broker
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 999
        fsGroup: 999
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: {{ $role }}
          image: {{ required "set image to one that was built with deploy/Dockerfile" $.Values.image | quote }}
          env:
            - name: POD
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: LEDGERLINE_LOG_FORMAT
              value: json
          args:
            - {{ $role }}
            - --name=$(POD)
            - --advertise=$(POD).{{ $domain }}
            - --listen=0.0.0.0:7000
            - --http=0.0.0.0:8080
            - {{ if $.Values.insecure }}--insecure{{ else }}--credentials=/etc/ledgerline/credentials{{ end }}
            {{- if eq $role "meta" }}
            - --peer-listen=0.0.0.0:7002
            - {{ printf "--set=members={ %s }" (join ", " $members) | quote }}
            {{- else }}
            - --etcd={{ join "," $etcd }}
            {{- end }}
            {{- if has $role (list "storage" "broker") }}
            - {{ printf "--set=rack=%q" (toString $zone) | quote }}
            {{- end }}
            {{- if eq $role "broker" }}
            - --set=door="0.0.0.0:6650"
            - --set=mqtt="0.0.0.0:1883"
            {{- else if eq $role "gateway" }}
            - --set=mqtt="0.0.0.0:1883"
            - --set=broker_http="0.0.0.0:8081"
            {{- else }}
            - --data-dir=/var/lib/ledgerline/{{ $role }}
            {{- end }}
            {{- range $key, $value := $values.settings }}
            - {{ printf "--set=%s=%s" $key (toJson $value) | quote }}
            {{- end }}
          ports:
            - name: http
              containerPort: 8080
          # With /ready, the Service would lose every broker when etcd loses its quorum.
          readinessProbe:
            httpGet:
              path: /serving
              port: http
              scheme: {{ upper $scheme }}
            periodSeconds: 1
          resources: {{- toYaml $values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
          volumeMounts:
            {{- if not $.Values.insecure }}
            - name: credentials
              mountPath: /etc/ledgerline/credentials
            - name: token-keys
              mountPath: /etc/ledgerline/credentials/token-keys
            {{- end }}
            {{- if $values.disk }}
            - name: data
              mountPath: /var/lib/ledgerline
            {{- end }}
      {{- if not $.Values.insecure }}
      # Each Secret is mounted whole. A volume that names its files is no longer updated once one of them is gone.
      volumes:
        - name: credentials
          secret:
            secretName: {{ $.Values.credentials.secret }}
        - name: token-keys
          secret:
            secretName: {{ $.Values.credentials.secret }}-token-keys
      {{- end }}
  {{- if $values.disk }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $values.disk }}
  {{- end }}
{{- end }}
{{- end }}
