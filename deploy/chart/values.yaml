# Required. The image that you built from deploy/Dockerfile, with its tag or digest.
image: ""
imagePullSecrets: []

# Required. A Secret whose key `secret` holds the cluster's join secret.
joinSecret: ""

# A Secret of the type kubernetes.io/tls. With it, clients are served over TLS.
tlsSecret: ""

# A Secret whose keys are the AWS_* settings, for history in a bucket. See docs/operating/archive.md.
bucketSecret: ""

# A ServiceAccount of yours, such as one that has a role for the bucket. Empty for the namespace's default.
serviceAccount: ""

# Drain the pods with the highest numbers before you lower this. See docs/operating/kubernetes.md.
replicas: 3

# Spreads the pods evenly over at least three availability zones, and makes each zone a rack.
zones: true

# Keeps any two pods off one machine. Switch it off only for a trial.
onePerMachine: true

# HTTP. The next three ports serve the binary protocol, other nodes and MQTT.
port: 7400

# The Service for clients.
service:
  type: ClusterIP
  annotations: {}

# Each pod's volume. Kubernetes does not let these change on an installed StatefulSet.
storage:
  size: 100Gi
  # Empty for the default class.
  className: ""

# The heap takes up to 40% of the memory limit. There is no CPU limit, since a throttled node
# answers late and sets off elections. A node goes by the cores that are requested, rounded up.
resources:
  requests:
    cpu: 2
    memory: 8Gi
  limits:
    memory: 8Gi

# More options for `waypost node`, such as [--sink-networks, 10.1.0.0/16].
extraArgs: []
# More options for the JVM.
javaOptions: ""

podAnnotations: {}
nodeSelector: {}
tolerations: []
