{{- if .Values.front.address }}
{{- $name := printf "%s-forwarder" .Release.Name -}}
{{ include "decant.budget" (list $name 1) }}
---
# A Deployment would stop the next forwarder while the last one still gives the address away.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $name }} }
spec:
  serviceName: {{ $name }}
  replicas: {{ int .Values.front.forwarders }}
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: {{ $name }} } }
  template:
    metadata:
      labels: { app: {{ $name }} }
      annotations:
        checksum/settings: {{ include "decant.forwarderSettings" . | sha256sum }}
    spec:
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      serviceAccountName: {{ .Release.Name }}
      terminationGracePeriodSeconds: {{ add .Values.nodes.stopWithinSeconds 30 }}
      {{- include "decant.pod" (list . .Values.front) | nindent 6 }}
      {{- include "decant.spread" $name | nindent 6 }}
      containers:
        - name: forwarder
          image: {{ .Values.front.image | default .Values.image | quote }}
          command: [sh, /etc/decant/start/start.sh, forwarder]
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          ports:
            - { name: peers, containerPort: 7400 }
            - { name: health, containerPort: 7480 }
          readinessProbe:
            httpGet: { path: /readyz, port: health }
            periodSeconds: 2
          livenessProbe:
            httpGet: { path: /healthz, port: health }
          # The kernel carries the clients' packets, and that isn't charged to the pod.
          resources:
            requests: { cpu: 500m, memory: 256Mi }
            limits: { memory: 1Gi }
          {{- include "decant.privileges" true | nindent 10 }}
          volumeMounts:
            {{- include "decant.mounts" . | nindent 12 }}
      volumes:
        - name: credentials
          {{- include "decant.secret" (list .Values.credentials "ca.pem" "peer.pem" "peer.key") | nindent 10 }}
        {{- include "decant.volumes" . | nindent 8 }}
{{- end }}
