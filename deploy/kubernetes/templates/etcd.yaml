{{- if .Values.etcd.image }}
{{- $name := printf "%s-etcd" .Release.Name }}
{{- $domain := include "decant.etcdDomain" . }}
{{- /* Nodes stop in order only while etcd is up, so it outlasts `helm uninstall`. */}}
{{- $kept := "{ helm.sh/resource-policy: keep }" }}
{{- if not .Values.etcd.secret -}}
apiVersion: v1
kind: Secret
metadata: { name: {{ $name }}, annotations: {{ $kept }} }
data:
  {{- with lookup "v1" "Secret" .Release.Namespace $name }}
  {{- toYaml .data | nindent 2 }}
  {{- else }}
  {{- $ca := genCA $name 3650 }}
  {{- $client := genSignedCert .Release.Name nil nil 3650 $ca }}
  {{- $member := genSignedCert $name nil (list (printf "*.%s" $domain)) 3650 $ca }}
  ca.crt: {{ b64enc $ca.Cert }}
  tls.crt: {{ b64enc $client.Cert }}
  tls.key: {{ b64enc $client.Key }}
  member.crt: {{ b64enc $member.Cert }}
  member.key: {{ b64enc $member.Key }}
  {{- end }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata: { name: {{ $name }}, annotations: {{ $kept }} }
spec:
  clusterIP: None
  # No member is ready until it has found another.
  publishNotReadyAddresses: true
  selector: { app: {{ $name }} }
  ports:
    - { name: clients, port: 2379 }
    - { name: peers, port: 2380 }
---
{{ include "decant.budget" (list $name 1) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $name }}, annotations: {{ $kept }} }
spec:
  serviceName: {{ $name }}
  replicas: 3
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: {{ $name }} } }
  template:
    metadata:
      labels: { app: {{ $name }} }
    spec:
      {{- include "decant.pod" (list . .Values.etcd) | nindent 6 }}
      {{- include "decant.spread" $name | nindent 6 }}
      containers:
        - name: etcd
          image: {{ quote .Values.etcd.image }}
          command:
            - etcd
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/etcd/data
            - --initial-cluster={{ range $n := until 3 }}{{ if $n }},{{ end }}{{ $name }}-{{ $n }}=https://{{ $name }}-{{ $n }}.{{ $domain }}:2380{{ end }}
            - --initial-advertise-peer-urls=https://$(POD_NAME).{{ $domain }}:2380
            - --advertise-client-urls=https://$(POD_NAME).{{ $domain }}:2379
            - --listen-client-urls=https://0.0.0.0:2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            {{- range list "" "peer-" }}
            - --{{ . }}client-cert-auth
            - --{{ . }}trusted-ca-file=/etc/etcd/ca.crt
            - --{{ . }}cert-file=/etc/etcd/member.crt
            - --{{ . }}key-file=/etc/etcd/member.key
            {{- end }}
            # A pod's address changes, and reverse DNS lags behind that. The certificate's own name is checked instead.
            - --peer-skip-client-san-verification
            - --peer-cert-allowed-cn={{ $name }}
            - --backend-batch-limit=100
            - --auto-compaction-mode=revision
            - --auto-compaction-retention=10000
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          ports:
            - { name: health, containerPort: 2381 }
          readinessProbe:
            httpGet: { path: /readyz, port: health }
            periodSeconds: 2
          resources:
            requests: { cpu: 500m, memory: 1Gi }
            limits: { memory: 4Gi }
          {{- include "decant.privileges" false | nindent 10 }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/etcd }
            - { name: keys, mountPath: /etc/etcd }
      volumes:
        - name: keys
          {{- include "decant.secret" (list (include "decant.etcdSecret" .) "ca.crt" "member.crt" "member.key") | nindent 10 }}
  {{- include "decant.claim" .Values.etcd | nindent 2 }}
{{- end }}
