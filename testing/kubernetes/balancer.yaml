# A load balancer, and an etcd that runs elsewhere.
image: game:1
publicName: 10.0.0.1
snapshots: { url: "file:///shared/store" }
nodes:
  replicas: 4
  volumes: [{ name: shared, persistentVolumeClaim: { claimName: shared } }]
  volumeMounts: [{ name: shared, mountPath: /shared }]
etcd: { endpoints: ["https://10.0.0.1:2379"], secret: own-etcd }
