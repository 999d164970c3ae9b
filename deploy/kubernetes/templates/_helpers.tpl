{{- define "decant.etcdSecret" -}}
{{ .Values.etcd.secret | default (printf "%s-etcd" .Release.Name) }}
{{- end }}

{{/* The domain under which the chart's own members of etcd have their names. */}}
{{- define "decant.etcdDomain" -}}
{{ .Release.Name }}-etcd.{{ .Release.Namespace }}.svc
{{- end }}

{{/* What nodes and forwarders both have in their files. */}}
{{- define "decant.commonSettings" -}}
{{- $urls := .Values.etcd.endpoints -}}
{{- if .Values.etcd.image -}}
{{- range until 3 -}}
{{- $urls = append $urls (printf "https://%s-etcd-%d.%s:2379" $.Release.Name . (include "decant.etcdDomain" $)) -}}
{{- end -}}
{{- end -}}
cluster = {{ toJson .Values.cluster }}
stop_within_ms = {{ mul .Values.nodes.stopWithinSeconds 1000 }}
credentials.dir = "/etc/decant/credentials"
directory.etcd = {{ toJson $urls }}
directory.ca = "/etc/decant/etcd/ca.crt"
directory.certificate = "/etc/decant/etcd/tls.crt"
directory.key = "/etc/decant/etcd/tls.key"
log.format = "json"
{{- with .Values.front }}{{ if .address }}
front.address = {{ toJson .address }}
front.doors = {{ int .doors }}
front.public_name = {{ toJson $.Values.publicName }}
{{ .settings }}
{{- end }}{{ end }}
{{- end }}

{{/* Of the root and a pool's values: those of `nodes`, with each that the pool names replaced whole. */}}
{{- define "decant.valuesOfPool" -}}
{{- $values := deepCopy (first .).Values.nodes -}}
{{- range $key, $value := last . }}{{ $_ := set $values $key $value }}{{ end -}}
{{ toYaml $values }}
{{- end }}

{{/* It takes the root, and the values of the nodes or of a pool. */}}
{{- define "decant.nodeSettings" -}}
{{- $nodes := include "decant.valuesOfPool" . | fromYaml -}}
{{- with first . -}}
{{ include "decant.commonSettings" . }}
cores = {{ int $nodes.cores }}
data_dir = "/var/lib/decant/node"
snapshots.url = {{ toJson .Values.snapshots.url }}
{{- if not .Values.front.address }}
balancer.url = {{ printf "wss://%s/" .Values.publicName | toJson }}
# The readiness probe must fail, and the load balancer must notice that, within this time.
balancer.notice_ms = 25000
{{- end }}
{{ $nodes.settings }}
{{- end }}
{{- end }}

{{- define "decant.forwarderSettings" -}}
{{ include "decant.commonSettings" . }}
front.interface = {{ toJson .Values.front.interface }}
{{- with .Values.front.hook }}
front.hook = {{ toJson . }}
{{- end }}
{{- end }}

{{/* Those of a forwarder's settings on which all running machines must agree. */}}
{{- define "decant.layout" -}}
{{ regexFindAll `(?m)^front\.(address|doors|network|tunnel_port)=[^#\n]*` (replace " " "" .) -1 | sortAlpha | join ", " }}
{{- end }}

{{/* What every pod's spec has. It takes the root, and the values with its nodeSelector and tolerations. */}}
{{- define "decant.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
securityContext:
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{/* Keeps the pods of this app on separate machines, and spreads them over zones. */}}
{{- define "decant.spread" -}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector: { matchLabels: { app: {{ . }} } }
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: {{ . }} } } }
{{- end }}

{{/* A container's privileges. It takes whether the container makes a tunnel. */}}
{{- define "decant.privileges" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
{{- if . }}
  # start.sh gives up root at once, and the last two with it.
  runAsUser: 0
  capabilities: { drop: [ALL], add: [NET_ADMIN, NET_RAW, NET_BIND_SERVICE, SETUID, SETGID] }
{{- else }}
  runAsNonRoot: true
  runAsUser: 10001
  capabilities: { drop: [ALL] }
{{- end }}
{{- end }}

{{/* The mounts and the volumes of nodes and forwarders, but for the credentials' volume. */}}
{{- define "decant.mounts" -}}
- { name: run, mountPath: /run/decant }
- { name: start, mountPath: /etc/decant/start }
- { name: credentials, mountPath: /etc/decant/credentials }
- { name: etcd, mountPath: /etc/decant/etcd }
{{- end }}

{{- define "decant.volumes" -}}
- { name: run, emptyDir: {} }
- { name: start, configMap: { name: {{ .Release.Name }} } }
- name: etcd
  {{- include "decant.secret" (list (include "decant.etcdSecret" .) "ca.crt" "tls.crt" "tls.key") | nindent 2 }}
{{- end }}

{{/* A volume that only the pod's group can read. It takes a Secret's name, and the files to show. */}}
{{- define "decant.secret" -}}
secret:
  secretName: {{ first . }}
  defaultMode: 288 # 0440
  {{- with rest . }}
  items:
    {{- range . }}
    - { key: {{ . }}, path: {{ . }} }
    {{- end }}
  {{- end }}
{{- end }}

{{- define "decant.claim" -}}
volumeClaimTemplates:
  - metadata: { name: data }
    spec:
      accessModes: [ReadWriteOnce]
      {{- with .storageClass }}
      storageClassName: {{ . }}
      {{- end }}
      resources: { requests: { storage: {{ .storage }} } }
{{- end }}

{{/* It takes an app, and how many of its pods may be away. */}}
{{- define "decant.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: {{ first . }} }
spec:
  maxUnavailable: {{ last . }}
  selector: { matchLabels: { app: {{ first . }} } }
{{- end }}
