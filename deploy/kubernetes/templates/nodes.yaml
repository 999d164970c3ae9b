{{- $name := .Release.Name }}
{{- $nodes := .Values.nodes }}
{{- $replicas := $nodes.replicas }}
{{- if .Values.autoscaling.maxReplicas }}
{{- /* An upgrade keeps the autoscaler's count. Leaving the field out would reset it to 1. */}}
{{- $replicas = lookup "apps/v1" "StatefulSet" .Release.Namespace $name | dig "spec" "replicas" 0 | max $replicas }}
{{- end -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  annotations: {{ toJson $nodes.serviceAccountAnnotations }}
---
apiVersion: v1
kind: Service
metadata: { name: {{ $name }} }
spec:
  clusterIP: None
  selector: { app: {{ $name }} }
  ports:
    - { name: admin, port: 7480 }
---
{{ include "decant.budget" (list $name (int $nodes.batch)) }}
{{- range $pool, $own := merge (dict "" $nodes) .Values.pools }}
{{- $nodes := include "decant.valuesOfPool" (list $ $own) | fromYaml }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $name }}{{ with $pool }}-pool-{{ . }}{{ end }} }
spec:
  serviceName: {{ $name }}
  replicas: {{ int (ternary $replicas $own.replicas (empty $pool)) }}
  # No node is ready until three run, so they can't start one after the other.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: { maxUnavailable: {{ int $nodes.batch }} }
  selector: { matchLabels: { app: {{ $name }}{{ with $pool }}, pool: {{ quote . }}{{ end }} } }
  template:
    metadata:
      labels: { app: {{ $name }}{{ with $pool }}, pool: {{ quote . }}{{ end }} }
      annotations:
        checksum/settings: {{ include "decant.nodeSettings" (list . $own) | sha256sum }}
    spec:
      serviceAccountName: {{ $name }}
      terminationGracePeriodSeconds: {{ add $nodes.stopWithinSeconds 30 }}
      {{- include "decant.pod" (list . $nodes) | nindent 6 }}
      {{- include "decant.spread" $name | nindent 6 }}
      containers:
        - name: game
          image: {{ quote .Values.image }}
          command: [sh, /etc/decant/start/start.sh, node]
          {{- with .Values.snapshots.secret }}
          envFrom:
            - secretRef: { name: {{ . }} }
          {{- end }}
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
            {{- with $pool }}
            - { name: NODE_POOL, value: {{ quote . }} }
            {{- end }}
            # This makes `kubectl exec POD -- decant status` work.
            - { name: DECANT_ADMIN, value: "$(POD_NAME):7480" }
            {{- with $nodes.env }}{{ toYaml . | nindent 12 }}{{ end }}
          ports:
            - { name: peers, containerPort: 7400 }
            - { name: clients, containerPort: 7443 }
            - { name: admin, containerPort: 7480 }
          # The load balancer is told of a terminating pod at once. What it still sends is delivered
          # only while this probe passes, so the probe takes longer to fail than the balancer's checks: 14 s.
          # After `decant drain` those checks begin only then, so both together must fit in notice_ms.
          readinessProbe:
            httpGet: { path: /readyz, port: admin }
            periodSeconds: 2
            failureThreshold: 7
          # The node's own watchdog acts first, and knows which actor is to blame.
          livenessProbe:
            httpGet: { path: /healthz, port: admin }
            failureThreshold: 12
          resources:
            requests: { cpu: {{ int $nodes.cores }}, memory: {{ $nodes.memory }} }
            # The node sizes itself by this, or else by the whole machine.
            limits: { memory: {{ $nodes.memory }} }
          {{- include "decant.privileges" .Values.front.address | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/decant }
            {{- include "decant.mounts" . | nindent 12 }}
            {{- with $nodes.volumeMounts }}{{ toYaml . | nindent 12 }}{{ end }}
      volumes:
        - name: credentials
          {{- include "decant.secret" (list .Values.credentials) | nindent 10 }}
        {{- include "decant.volumes" . | nindent 8 }}
        {{- with $nodes.volumes }}{{ toYaml . | nindent 8 }}{{ end }}
  {{- include "decant.claim" $nodes | nindent 2 }}
{{- end }}
{{- end }}
