{{- if .Values.autoscaling.maxReplicas -}}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: { name: {{ .Release.Name }} }
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: {{ .Release.Name }} }
  minReplicas: {{ int .Values.nodes.replicas }}
  maxReplicas: {{ int .Values.autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: { type: Utilization, averageUtilization: {{ int .Values.autoscaling.cpuPercent }} }
  behavior:
    # Scaling in heeds no disruption budget. So one node goes, and has time to drain before the next.
    scaleDown:
      stabilizationWindowSeconds: {{ int .Values.autoscaling.calmSeconds }}
      policies:
        - { type: Pods, value: 1, periodSeconds: {{ min 1800 .Values.nodes.stopWithinSeconds }} }
{{- end }}
