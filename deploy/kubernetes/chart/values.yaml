# A release is one region, and has that region's name. docs/guides/kubernetes.md has the steps.

# Required: the image that you built from deploy/kubernetes/Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# Required: the cluster's config file, as in --set-file config=cluster/lantern.yaml. The region gets
# as many replicas as that lists.
config: ""

replicas:
  # The secret made of the region's folder from `lantern init`. Default: REGION-keys.
  secret: ""
  # A request. There is no limit, since throttling would pause the lanes that a replica leads.
  cores: 2
  memory: 8Gi
  # Kubernetes cannot change these two once the release exists.
  storage: 100Gi
  storageClass: ""
  # The nodes' label over whose values the replicas are spread evenly. Pods stay Pending on nodes
  # that lack it, so give "" if your cluster has no zones.
  zoneLabel: topology.kubernetes.io/zone
  nodeSelector: {}
  tolerations: []

gateways:
  enabled: false
  # The secret made of the folder named gateway. Default: REGION-gateway-keys.
  secret: ""
  min: 3
  max: 60
  nodeSelector: {}
  tolerations: []

# For REGION-clients and REGION-gateways. Once there are gateways, only theirs has this type.
service:
  type: LoadBalancer
  annotations: {}

outbox:
  enabled: false
  # A secret with the keys database-url and token. Default: REGION-outbox.
  secret: ""
  count: 2
  # The public URL of the region, once it has a public certificate. Default: REGION-clients, checked
  # against the cluster's own authority.
  url: ""
  # Only if your backend can send no pulse. docs/outbox.md says what that costs.
  noPulse: false
  nodeSelector: {}
  tolerations: []

# Anyone may reach the client ports. Both lists take the peers of a NetworkPolicy's `from`.
networkPolicy:
  # Required if the config lists replicas outside this namespace. They reach the peer and admin ports.
  otherRegions: []
  # Prometheus and operators, who reach the admin ports.
  operators:
    - namespaceSelector:
        matchLabels: {kubernetes.io/metadata.name: monitoring}

# A PodMonitor and the alert rules, for the Prometheus operator, and the dashboard for Grafana's
# sidecar. Without it, pods still have the prometheus.io annotations.
monitoring:
  enabled: false
  # Those by which your Prometheus selects monitors and rules, such as {release: prometheus}.
  labels: {}
