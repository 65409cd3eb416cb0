# Changing a running cluster

In 0.5.0, one new replica meant restarting every process. Dozens of classes copied regions or replicas from the topology as they were built.

| Option | Verdict |
|---|---|
| Rebuild the disk, indexes and cores behind the open client port | Not built. All replicas read the file within seconds of each other, so a region would lose its majority |
| Rebuild only the protocol cores | Not built. Every change would cost elections, and leave publishes in doubt |
| Each core follows the topology in place | Chosen. It keeps all state for the replicas and regions that stay |

Each thread has its own `Topology`, which changes between two turns. A replica or region that has left is still answered for, so old links and timers simply run out.

`ConfigChange` says what a file would mean, and `LiveConfig` decides. A file that is cut short at the end of a line is often valid. So a file must read the same twice, may not drop a voter that the logs show, and deletes nothing before an order.

## What failed

Searching for uses of the topology missed `WorkerWatch`, which sized an array by the list of lanes. Removing a region then stopped replicas. The simulator's `configs` worlds showed it in 2 of their first 6 seeds, and so did the test on real processes.
