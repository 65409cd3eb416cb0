# Histories that look alike

Each of these open bugs has a twin: a run with no mistake in it, in which every process that can act reads the same bytes. Whatever Lantern does in one, it does in the other. So a fix breaks the twin, and the last column says how.

| Bug | Its twin | A fix would |
|---|---|---|
| `known-1-rollback-unseen`, for whole machines with no witness | The power failed at the moment of the snapshots | Reset every viewer after each power cut. [That was built, and taken back](an-epoch-at-every-recovery.md) |
| `reverted-replica-gives-numbers-again` | The other holder stopped at the moment of the snapshot, and no event was stored | Make two sound replicas of three wait for the third whenever one returns |
| `old-image-loses-publishes` | A region of one has rebooted. The image has its config file too, so it knows of nobody to ask | Have an operator confirm each reboot of a region of one |
| `lone-machine-loses-publishes`, with its own file | A new region of one | Forbid regions of one |
| The same, with the cluster's file | A region of one has been given the file that lists its newcomers, which have yet to start. [The guide](../docs/guides/grow-and-shrink.md) has that order | Stop that home between two steps of the guide |
| `future-cursor-is-reached` | The topic reached that number a moment before the request, on a replica that is further on | Need a cursor that clients cannot build. They build each from an epoch and an event's number |
| `old-epoch-takes-other-topics-cursor` | The same text is this topic's own cursor, from 0.4.0 | Reset every viewer in an upgrade. [More options](bugs/old-epoch-takes-other-topics-cursor.md) |
| `unranked-epoch-resets-twice`, under a slow clock | The clocks were right, the absent region's epoch is the later, and snapshots brought the home's back | Give numbers out twice in the twin |
| `stray-holds-up-a-recovery` | The two are on the folders of a drill, and the third has the region's own | Let the drill take publishes, and make other regions drop the real history |

The last two stay on the safe side: they cost a reset or a wait, and lose nothing.

## What would narrow them

- A sole voter could ask the other regions whether its home has grown. That leaves a cluster of one region, and a machine that is cut off, which is the case in the test.
- A hypervisor can tell its guest of a revert through a generation id. No machine here could show what Linux passes on, so nothing was built on it.
- A replica remembers which epochs it has dropped. It could pass that on, so that stale neighbours leave a dead epoch after a rebuild. But a copy is also dropped for damage, and may then be refilled from a stale neighbour, so the note alone could put out the live epoch. That half of `unranked-epoch-resets-twice` can probably be fixed, and was not built.
