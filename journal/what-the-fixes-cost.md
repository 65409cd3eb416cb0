# What the fixes since 0.4.0 cost on the path of every event

Several fixes touch every event: an HMAC for each datagram, the odometer's write, and the doubts about missing datagrams. They were timed together, and not one by one.

**Method.** 343fa51 and 0b0756c5 ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else. A separate rig delays and drops real packets between network namespaces. Each region has three replicas. In the first scene a link that carries 48 Mbit/s is capped at 5. In the second, a home of five regions has its egress capped at twice its feed of 24 Mbit/s.

| | 343fa51 | 0b0756c5 |
|---|---|---|
| Worst p99 of 5 s with the link capped, ms | 726, 708, 703 | 705, 708, 707 |
| The same with the egress capped | 709, 696, 694 | 727, 714, 706 |
| Processor seconds for both scenes, with the rig and its clients | 1,020, 963, 993 | 1,079, 1,033, 1,051 |

Fixes after 0b0756c5 were not timed.

**Wrong guess.** On a shared machine, single runs of 0b0756c5 gave 1,126 and 1,137 ms in the first scene, and 2,707 in the second, while 343fa51 gave 719 in the first. That looked like a regression. Eight simulator seeds of each build differed by under 2%, and the runs above show none.
