# Build it with deploy/Dockerfile, and push it where your cluster can pull it.
image: ""

# Three values of the nodes' label topology.kubernetes.io/zone. Each zone is a rack, with one etcd member.
zones: []

credentials:
  # The Secret with the nodes' certificate, and any other file of a host's folder, such as oidc.toml. The public token
  # keys are in a second one, with `-token-keys` after this name. `helm install` prints the commands that make both.
  secret: ledgerline-credentials
  # Names by which clients outside Kubernetes call the Service of the doors.
  aliases: []

# It spares the making of certificates. It is off by default because any pod can then read or fence any ledger.
# Turn it on only for a trial. See journal/off-by-default.md.
insecure: false

# The Service of the brokers' doors, for clients outside Kubernetes.
service:
  type: ClusterIP
  annotations: {}

# After a change, a job restarts the pods one at a time. Without it, delete them yourself. It never finalizes an upgrade.
roll:
  enabled: true
  # How long it waits for the cluster to settle before each restart. Then it fails, and Kubernetes runs it again.
  patience: 1h

# Empty for the default class. It must bind a volume in its pod's zone (WaitForFirstConsumer).
storageClass: ""

# Each role's `settings` are keys of docs/reference/settings.md.
meta:
  disk: 20Gi
  resources:
    requests: {cpu: 500m, memory: 1Gi}
  settings: {}

storage:
  perZone: 2
  disk: 500Gi
  resources:
    requests: {cpu: "1", memory: 1Gi}
  settings: {}

broker:
  perZone: 1
  resources:
    requests: {cpu: "2", memory: 4Gi}
  settings:
    threads: 2

# A gateway has no rights in its pod, so it relays the bytes by itself. Give it about as much CPU as the brokers use.
gateway:
  perZone: 1
  resources:
    requests: {cpu: "2", memory: 256Mi}
  settings: {}
