# ../README.md says what was tested.
#
# It needs an etcd of your own (never the one behind Kubernetes), and the credentials:
#   decant credentials keys --door play.example.com
#   mv keys/ca.key SOMEWHERE_SAFE
#   kubectl create secret generic decant --from-file=keys
#
# Whoever can write to etcd can stop the cluster or lift a ban. So run etcd with --client-cert-auth and
# --peer-client-cert-auth, under an authority of its own, and give the nodes a client certificate:
#   kubectl create secret generic decant-etcd --from-file=ca.crt --from-file=tls.crt --from-file=tls.key
# The network policy below expects etcd's pods in this namespace, with the label app=etcd.
#
# It also needs a bucket: set SNAPSHOTS below. Unless the pods have a role that may use it, add:
#   kubectl create secret generic decant-snapshots --from-literal=AWS_REGION=... \
#     --from-literal=AWS_ACCESS_KEY_ID=... --from-literal=AWS_SECRET_ACCESS_KEY=...
#
# A pod's address can't move, so there are no doors here: in a drain the client libraries hand over
# to another node, through the load balancer's one URL. TLS passes through it to the nodes.
# docs/networks.md says what to change if it ends TLS or hides the client's address.
apiVersion: v1
kind: ConfigMap
metadata:
  name: decant
data:
  start.sh: |
    set -eu
    case $POD_IP in *:*) HOST="[$POD_IP]" ;; *) HOST=$POD_IP ;; esac
    [ -z "$ZONE" ] || ZONE="zone = \"$ZONE\""
    cat > "$RUN/node.toml" <<END
    name = "$POD_NAME"
    $ZONE
    cores = $CORES
    data_dir = "$DATA"
    credentials.dir = "$DECANT_CREDENTIALS"
    peers.listen = "$HOST:7400"
    admin.listen = "$HOST:7480"
    clients.listen = "$HOST:7443"
    # Less than the grace period. On spot machines, put the cloud's notice here, such as 15000.
    stop_within_ms = 90000
    balancer.url = "$PUBLIC_URL"
    # The readiness probe must fail, and the load balancer must notice that, within this time.
    balancer.notice_ms = 25000
    directory.etcd = [$ETCD]
    directory.ca = "/etc/decant/etcd/ca.crt"
    directory.certificate = "/etc/decant/etcd/tls.crt"
    directory.key = "/etc/decant/etcd/tls.key"
    snapshots.url = "$SNAPSHOTS"
    log.format = "json"
    END
    exec game --supervised --config "$RUN/node.toml"
---
apiVersion: v1
kind: Service
metadata:
  name: decant
spec:
  clusterIP: None
  selector: { app: decant }
  ports:
    - { name: admin, port: 7480 }
---
# Where clients connect, and hand over.
apiVersion: v1
kind: Service
metadata:
  name: decant-clients
  # These are for the AWS Load Balancer Controller. On another cloud, have the balancer fail a target
  # within 10 s too, and leave a failed target's connections open.
  annotations:
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-interval: "5"
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-timeout: "4"
    service.beta.kubernetes.io/aws-load-balancer-healthcheck-unhealthy-threshold: "2"
    service.beta.kubernetes.io/aws-load-balancer-target-group-attributes: "target_health_state.unhealthy.connection_termination.enabled=false,target_health_state.unhealthy.draining_interval_seconds=300"
spec:
  type: LoadBalancer
  # Otherwise a connection passes through another machine, and breaks when that one is drained.
  # It also keeps the client's address.
  externalTrafficPolicy: Local
  selector: { app: decant }
  ports:
    - { name: clients, port: 443, targetPort: clients }
---
# Only the nodes, and etcd's own members, can reach etcd.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: decant-etcd
spec:
  podSelector:
    matchLabels: { app: etcd }
  policyTypes: [Ingress]
  ingress:
    - from: [{ podSelector: { matchLabels: { app: decant } } }]
      ports: [{ port: 2379 }]
    - from: [{ podSelector: { matchLabels: { app: etcd } } }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: decant
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: decant }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: decant
spec:
  serviceName: decant
  replicas: 5
  # No node is ready until three run, so they can't start one after the other.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app: decant }
  template:
    metadata:
      labels: { app: decant }
    spec:
      # SIGTERM drains the node within 90 s, unless something blocks it: see the runbook.
      terminationGracePeriodSeconds: 120
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: decant } }
      # This keeps two nodes, and so two replicas of a log, off one machine.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: decant } } }
      containers:
        - name: game
          image: arcade
          command: [sh, /etc/decant/start/start.sh]
          envFrom:
            - secretRef: { name: decant-snapshots, optional: true }
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            # Where Kubernetes doesn't copy this label from the machine to its pods, the node has no zone.
            - { name: ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
            - { name: CORES, valueFrom: { resourceFieldRef: { resource: requests.cpu } } }
            # This name must lead to the Service decant-clients, and door.pem must be valid for it.
            - { name: PUBLIC_URL, value: "wss://play.example.com/" }
            - { name: ETCD, value: '"https://etcd-0.etcd:2379", "https://etcd-1.etcd:2379", "https://etcd-2.etcd:2379"' }
            - { name: SNAPSHOTS, value: "s3://my-bucket/decant" }
            - { name: DATA, value: /var/lib/decant/node }
            - { name: RUN, value: /run/decant }
            # These two make `kubectl exec decant-0 -- decant status` work.
            - { name: DECANT_ADMIN, value: "$(POD_NAME):7480" }
            - { name: DECANT_CREDENTIALS, value: /etc/decant/credentials }
          ports:
            - { name: peers, containerPort: 7400 }
            - { name: clients, containerPort: 7443 }
            - { name: admin, containerPort: 7480 }
          # The load balancer is told of a terminating pod at once. What it still sends is delivered
          # only while this probe passes, so the probe takes longer to fail than the balancer's checks: 14 s.
          # After `decant drain` those checks begin only then, so both together must fit in notice_ms.
          readinessProbe:
            httpGet: { path: /readyz, port: admin, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 7
          # The node's own watchdog acts first, and knows which actor is to blame.
          livenessProbe:
            httpGet: { path: /healthz, port: admin, scheme: HTTPS }
            failureThreshold: 12
          # No CPU limit: throttling stops the event loop for tens of milliseconds at a time.
          resources:
            requests: { cpu: "2", memory: 2Gi }
            # The node sizes itself by this, or else by the whole machine.
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/decant }
            - { name: run, mountPath: /run/decant }
            - { name: start, mountPath: /etc/decant/start }
            - { name: credentials, mountPath: /etc/decant/credentials }
            - { name: etcd, mountPath: /etc/decant/etcd }
      volumes:
        - { name: run, emptyDir: {} }
        - { name: start, configMap: { name: decant } }
        - { name: credentials, secret: { secretName: decant, defaultMode: 288 } } # 0440
        - { name: etcd, secret: { secretName: decant-etcd, defaultMode: 288 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 10Gi }
