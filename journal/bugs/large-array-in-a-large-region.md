# A request of 4 MB can depose a leader in a region of 16

This bug is open. It is what [one-large-array-deposes-leaders](one-large-array-deposes-leaders.md) left.

**Found by** the model that fixed that.

**In the simulator.** After 48 ms the forwarders count as slow, and the leader sends the entry to all 15 followers itself. That takes 1.5 s at 320 Mbit/s. The simulated cap is one queue for all connections, so a follower that has its copy hears nothing for over 450 ms.

**On real processes** the cause differs. Sixteen shared four cores of a busy virtual machine, at 320 Mbit/s. The leader's own core thread stood still for up to 3 s while it sent the entry. It encodes the entry anew for each forwarder and copies it for each follower, over 100 MB in all, and memory that is touched for the first time is slow there.

Each row is one run of six arrays.

| Build | Heap touched at the start | Elections |
|---|---|---|
| Unchanged | No | 5 |
| A large frame is copied only as its socket takes it | No | 4 |
| Unchanged | Yes | 1 |
| The same change | Yes | 0 |

**Tried, and not kept.** That copying, since one run each proves too little for a change to every connection. Also more patience for a large entry, with heartbeats straight to those who wait for a forwarder. In the simulator the first array was then stored, and the second was not: followers that hear nothing stop acknowledging, and are sent the entry directly after all.

**Next.** Encode an append once for all forwarders, and keep the copying above. Then let the simulator's connections share a cap, as real ones do.

**Test.** `ModestHomeTest#alsoWhereFollowersPassEntriesOn`, marked as a known bug.
