# docs/kubernetes.md says how to use these.

# Required: your game's image, from deploy/docker/Dockerfile.
image: ""
imagePullSecrets: []
# Required: the name at which clients connect. door.pem must be valid for it.
publicName: ""
# The Secret with the files of `decant credentials`, but for ca.key.
credentials: decant
# Clusters of different names can share one etcd.
cluster: decant

snapshots:
  # Required, such as s3://my-bucket/decant.
  url: ""
  # A Secret with AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, unless the nodes have a role.
  secret: ""

nodes:
  # At least three more than `batch`. With autoscaling, this is the fewest.
  replicas: 5
  # How many may be away at once, in a roll or by eviction.
  batch: 1
  # There is no CPU limit, since throttling stops the event loop for tens of milliseconds at a time.
  cores: 2
  memory: 2Gi
  # Kubernetes lets neither of these two change after the installation.
  storage: 10Gi
  storageClass: ""
  # The deadline of a pod's drain. On spot machines, put the cloud's notice here.
  stopWithinSeconds: 90
  # More lines for node.toml, such as: protocol.sleep_after_ms = 60000
  settings: ""
  # For the nodes' ServiceAccount, as to give them a role in the cloud.
  serviceAccountAnnotations: {}
  # These go into the pod as they are.
  env: []
  volumes: []
  volumeMounts: []
  nodeSelector: {}
  tolerations: []

# More nodes for each pool that the game's kinds prefer. A pool needs `replicas`, and takes from `nodes` whatever
# else it doesn't name, as in: big: { replicas: 3, cores: 16, memory: 32Gi, nodeSelector: { size: big } }
pools: {}

autoscaling:
  # The most nodes. 0 turns autoscaling off.
  maxReplicas: 0
  # Of `nodes.cores`. One event loop does much of a node's work, so lower this for many cores.
  cpuPercent: 50
  # How long the load must be low before a node goes. It is at least `nodes.stopWithinSeconds`.
  calmSeconds: 300

# With an address, forwarders hold it and sockets move. Without, clients hand over behind a Service.
front:
  # IP:PORT
  address: ""
  # About four for each node that you will ever have. Only a new installation can change it.
  doors: 64
  forwarders: 2
  # The machines' interface at which clients' packets come in.
  interface: eth0
  # A program and its first arguments, unless the address moves by ARP. POD_IP and MACHINE say where it runs.
  hook: []
  # For the forwarders, if the hook needs more than the game's image has.
  image: ""
  # More lines for nodes and forwarders alike, such as: front.mtu = 1350
  settings: ""
  nodeSelector: {}
  tolerations: []

# The Service for clients, if there is no front. These are for the AWS Load Balancer Controller. On another
# cloud, have the balancer fail a target within 10 s too, and leave a failed target's connections open.
balancer:
  annotations:
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-interval: "5"
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-timeout: "4"
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-unhealthy-threshold: "2"
    service.beta.kubernetes.io/aws-load-balancer-target-group-attributes: "target_health_state.unhealthy.connection_termination.enabled=false,target_health_state.unhealthy.draining_interval_seconds=300"

# Give either `image` or `endpoints`. Never use the etcd behind Kubernetes.
etcd:
  # An image of etcd 3.7, of which the chart runs three members.
  image: ""
  # The https URLs of your own etcd.
  endpoints: []
  # A Secret with the client's ca.crt, tls.crt and tls.key, and with `image` also member.crt and member.key.
  # Without it, the chart makes one for its own members.
  secret: ""
  storage: 10Gi
  storageClass: ""
  nodeSelector: {}
  tolerations: []

backup:
  # Each backup goes to a new prefix under this URL, named for its time. Empty turns backups off.
  url: ""
  schedule: "17 3 * * *"
