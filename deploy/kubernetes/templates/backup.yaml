{{- if .Values.backup.url -}}
apiVersion: batch/v1
kind: CronJob
metadata: { name: {{ .Release.Name }}-backup }
spec:
  schedule: {{ quote .Values.backup.schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      # The command makes many attempts itself.
      backoffLimit: 1
      template:
        spec:
          restartPolicy: Never
          {{- include "decant.pod" (list . .Values.nodes) | nindent 10 }}
          containers:
            - name: backup
              image: {{ quote .Values.image }}
              command: [sh, -c, 'exec decant backup "$URL/`date -u +%Y-%m-%dT%H-%M-%S`"']
              env:
                - { name: URL, value: {{ trimSuffix "/" .Values.backup.url | quote }} }
                - { name: DECANT_ADMIN, value: "{{ .Release.Name }}.{{ .Release.Namespace }}.svc:7480" }
              resources:
                requests: { cpu: 100m, memory: 128Mi }
                limits: { memory: 1Gi }
              {{- include "decant.privileges" false | nindent 14 }}
              volumeMounts:
                - { name: credentials, mountPath: /etc/decant/credentials }
          volumes:
            - name: credentials
              {{- include "decant.secret" (list .Values.credentials "ca.pem" "admin.token") | nindent 14 }}
{{- end }}
