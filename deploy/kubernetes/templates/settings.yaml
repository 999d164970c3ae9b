{{- $running := lookup "v1" "ConfigMap" .Release.Namespace .Release.Name | dig "data" "forwarder.toml" "" }}
{{- if and $running .Values.front.address }}
{{- $layout := include "decant.layout" $running }}
{{- if ne $layout (include "decant.forwarderSettings" . | include "decant.layout") }}
{{- fail (printf "the front runs with %s, and no roll can change that. Run `helm uninstall`, wait until the nodes and forwarders have gone, and install again. That keeps all data, and breaks every connection" $layout) }}
{{- end }}
{{- end }}
{{- with .Values }}
{{- if lt (int .nodes.replicas) (add .nodes.batch 3) }}
{{- fail "nodes.replicas must be at least three more than nodes.batch, since three nodes must stay while a batch drains" }}
{{- end }}
{{- if and .autoscaling.maxReplicas (lt (int .autoscaling.maxReplicas) (int .nodes.replicas)) }}
{{- fail "autoscaling.maxReplicas must be 0, or at least nodes.replicas" }}
{{- end }}
{{- if and .autoscaling.maxReplicas .pools }}
{{- fail "autoscaling.maxReplicas must be 0 with pools, since the autoscaler would count their pods as its own" }}
{{- end }}
{{- if eq (empty .etcd.image) (empty .etcd.endpoints) }}
{{- fail "give either etcd.image, to have the chart run etcd, or etcd.endpoints" }}
{{- end }}
{{- if and .etcd.endpoints (not .etcd.secret) }}
{{- fail "etcd.endpoints needs etcd.secret, with ca.crt, tls.crt and tls.key" }}
{{- end }}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata: { name: {{ .Release.Name }} }
data:
  start.sh: |
    {{- .Files.Get "files/start.sh" | nindent 4 }}
  node.toml: |
    {{- include "decant.nodeSettings" (list . .Values.nodes) | nindent 4 }}
  {{- range $pool, $nodes := .Values.pools }}
  node-{{ $pool }}.toml: |
    {{- include "decant.nodeSettings" (list $ $nodes) | nindent 4 }}
  {{- end }}
  {{- if .Values.front.address }}
  forwarder.toml: |
    {{- include "decant.forwarderSettings" . | nindent 4 }}
  {{- end }}
