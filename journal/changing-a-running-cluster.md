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

The file's id left out `lanes`, so two files that differed only there counted as the same. A count other than 8 is now part of the id. A file that 0.5.0 can read keeps its id.

## Under load

`scripts/operations-run` ran on `53d664f1`, on a machine that other tests saturated. These steps restart no other replica:

| Step | Time | Acknowledged | Failed publishes |
|---|---|---|---|
| Grow a region from 3 to 5 | 31 s | 112,416 | 0 |
| Shrink it to 3 | 21 s | 100,800 | 0 |
| Move its home | 52 s | 209,056 | 0 |
| Add a region | 44 s | 129,888 | 0 |

The run as a whole is no pass. During the rolling restart before these steps, the whole machine stood still for two minutes, probably out of memory. In the 4 s after it woke, 258 attempts to publish failed. The region's removal and the last verdict are not recorded here.

The script had first removed the new region at once, so keys never rotated with it. It now stays through the rotation, and its viewers read every home. Its clients had 239,488 events acknowledged and 956,945 delivered, with none lost, repeated or reset.

A later run left out the rolling restart and the rotation, and passed every other step. It had 732,032 events, and no failed publish, loss or reset.

## Files as people save them

A running replica was given its file with other line ends, other scripts, tabs, a Markdown fence, no content and another count of lanes. It stayed ready, and either accepted each file or gave a cause. A no-break space after a key gets only "not valid YAML", with the number of the next line.
