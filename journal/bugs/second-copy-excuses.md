# The simulator excused second copies that promise 4 does not

**Found by** a model that read every change to a test in 0.4.0.

| The judge excused | Now |
|---|---|
| A link that was quiet for 135 ms after a neighbour's report, or for 110 or 300 ms with any fault on it. An idle link is that quiet with nothing wrong | `Lateness` follows what was really sent, or a paused sender would have. That must be 120 or 300 ms late. A first version allowed the survey's 10 ms less, until a second reader objected |
| Both directions between two machines, after a neighbour's report | Only the one from the replica that was reported. The two neighbours must really have been apart, as before |
| Everything, until a replica had stored past the end of a lost history | Only until it stores an entry of the new epoch, or gets past a piece of the lost history that really came. The judge compares that piece's bytes with the true history. Without the second part, 3 of 1,800 seeds failed, all for [one cause](lost-history-second-copies.md) |
| Neighbours that hear each other over 300 ms late | They are not cut off. That showed [a bug](late-neighbours-second-copies.md), which is mended |
| Two pullers in a region with a TCP queue of over 300 ms | Nothing |

**One correction went the other way.** In seed 927 a replica dropped a damaged lane after a piece had arrived, and before it took that piece up. The judge held that it had kept its lane. It now asks whether the lane was dropped since the piece arrived.

**Still wider than the promise.** A datagram that is overtaken by over 15 ms counts as lost, which hides [a bug](lossy-reordering-second-copies.md) in random worlds. A replica whose disk is short or full counts as failed, though it runs and could hand its pieces on. A silence excuses its path for a second more, which is how long a sender that cannot be told goes on. Any delay or loss within a region suspends the count of its pullers, though not the check on copies.
