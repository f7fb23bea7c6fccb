# The nodes' names for each other. They must resolve before any node is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/instance: {{ .Release.Name }}
  ports:
    - name: http
      port: 8080
---
# For clients inside Kubernetes. A lookup leads on to a port of the gateway that it came through, under its pod's name.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  selector:
    app.kubernetes.io/instance: {{ .Release.Name }}
    app.kubernetes.io/component: gateway
  ports:
    - name: pulsar
      port: 6650
      targetPort: 7000
    - name: mqtt
      port: {{ include "ledgerline.mqtt" . }}
      targetPort: 1883
    - name: http
      port: 8080
      targetPort: 8081
---
# For clients outside, which can reach only one port: any broker's door serves the whole cluster.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{- toYaml .Values.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector:
    app.kubernetes.io/instance: {{ .Release.Name }}
    app.kubernetes.io/component: broker
  ports:
    - name: pulsar
      port: 6650
    - name: mqtt
      port: {{ include "ledgerline.mqtt" . }}
      targetPort: 1883
    - name: http
      port: 8080
