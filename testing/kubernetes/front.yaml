# The chart's own etcd, forwarders and backups.
image: game:1
publicName: 10.0.9.9
snapshots: { url: "file:///shared/store" }
nodes:
  replicas: 6
  batch: 2
  stopWithinSeconds: 45
  volumes: [{ name: shared, persistentVolumeClaim: { claimName: shared } }]
  volumeMounts: [{ name: shared, mountPath: /shared }]
front: { address: "10.0.9.9:443", doors: 24 }
etcd: { image: "etcd:3.7" }
backup: { url: "file:///shared/backups" }
