{{- if .Values.autoscaling.maxReplicas }}
{{- $period := min 1800 .Values.nodes.stopWithinSeconds -}}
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
      # The policy counts from its period's start, so all nodes that came since could otherwise go together.
      stabilizationWindowSeconds: {{ max $period .Values.autoscaling.calmSeconds }}
      policies:
        - { type: Pods, value: 1, periodSeconds: {{ $period }} }
{{- end }}
