{{- if not .Values.front.address -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-clients
  annotations: {{- toYaml .Values.balancer.annotations | nindent 4 }}
spec:
  type: LoadBalancer
  # Otherwise a connection passes through another machine, and breaks when that one is drained.
  # It also keeps the client's address.
  externalTrafficPolicy: Local
  selector: { app: {{ .Release.Name }} }
  ports:
    - { name: clients, port: 443, targetPort: clients }
{{- end }}
