# A Helm chart

## The problem

The manifests were for one region of three, so anything else meant editing names in a dozen places. `lantern init` made a certificate for each replica, but a StatefulSet's pods all mount one secret.

## Where the config comes from

| Option | Verdict |
|---|---|
| The chart writes it from values | Not built. Every setting would exist twice, and `lantern init` and `lantern token` need the file outside Kubernetes too |
| The chart takes the file, and counts its pods from it | Chosen. A region grows by one line. The chart refuses names that its pods would not have |

## The pods' keys

| Option | Verdict |
|---|---|
| Every pod's pair in one secret | Not built. Each pod could read them all anyway, and growing would need a new secret |
| One wildcard certificate for a region | Chosen. `init` knows a pod by its host name, so the file needs no new setting |

## What was tried, with no container engine

- Tests run the rendered pods as processes, each on a loopback address of its own. They passed at the first try.
- etcd, the API server, the controllers and the scheduler ran on loopback, with nine made-up nodes: five in one zone, and two in each of two others. Five replicas landed 2, 2 and 1, and three landed one in each zone. The namespaces enforced the `restricted` pod standard.
- Taking over the manifests of 0.5.0 failed at first. Kubernetes merged the gateways' old secret volume with the new projected one of the same name. The volume now has another name. The old config map stays mounted in such a Deployment, so it must not be deleted.
- No package of Grafana could be installed, so nobody has looked at the dashboard.
