# Rolling without a majority to spare

## The problem

A replica that reaches no leader is ready after 3 s, so that it can serve what it has. A rollout that
waited on `/readyz` therefore took the next replica while the last had no vote. And a StatefulSet
replaces its highest pod whatever state the others are in. A new pod counts as a reboot, so with one of
three already down, the region then needed an operator.

## Options

None was run on Kubernetes. The hook's script was run against real replicas.

| | Why not |
|---|---|
| Fail `/readyz` until the replica votes | A region that lost its majority would stop serving, too |
| `OrderedReady`, which waits for every pod | A region forms, and recovers, only with all pods up together |
| `OnDelete` and evictions, which heed the disruption budget | `kubectl rollout restart` would do nothing |
| Trust a folder after a clean stop | A volume snapshot of it looks the same |
| **A startup probe on `/votez`, and a `preStop` hook on `/stopz`** | Chosen. A new pod takes no clients while its region has no majority, and a deletion may wait |

## What the simulator found

Letting either side dial was not enough. Two pods that restart in turn can each hold a stale name for
the other. Both then voted, through the third, and one took a lane that the other could not reach. So
a replica neither takes a lane nor passes `/votez` until it has reached as many voters as its leader.
