# A backlog moves one step for each round trip

## The problem

In three runs of 40 real replicas, none was level 30 s after a 20 s cut. The links needed 4.5 s, and the median replica used only 1.4 of its 2 cores. The samples show what it waited for.

| Evidence | Reading |
|---|---|
| The median delivery gained 1.35 s each second, and was level after 16 s | Most lanes went at 2.35 times their feed. The pace's margin began to shrink at 2.5 times |
| In one run every replica was level between seconds 26 and 30. One column's hosts all took in a burst in seconds 24 to 27 | The tail was single lanes, and not single hosts |
| The pullers of that column's last lanes were on hosts with no processor time left. Such hosts logged waits of 60 to 130 ms for a processor, against a usual 10 to 27 | Inferred: every call missed the target there, so the lane went at the free 1.25 times. Or the puller's own index held it |
| From calm to healing, the mean replica added 0.27 core. The compilers had 0.07 of that and the collector 0.05 | A backlog costs about 0.11 core for each multiple of its feed. Slowing one lane saves its puller almost nothing |

So the hosts had room for the bytes, and no byte was cut.

## Options

| Option | Verdict |
|---|---|
| Tune the rate's target again | Not tried. It had been tuned twice, and rested on a calm round trip, a margin, a lateness and a rate, all estimated |
| One fixed speed for all | Not built. A host with room for 1.4 feeds cannot take 3.5 |
| A step of 400 ms for each round trip, longer for a lane that lags | Level sooner, but publishes took 340 to 920 ms on hosts that the backlog filled |
| The same with 300 ms | A publish took 701 ms on thin networks. A longer step for the last lane only lengthens a network's queue |
| **A step of 150 ms, longer only as far as the core thread waits for a processor** | Chosen. The kernel reports that wait. It was 0.28 to 0.5 of the time on the real hosts |

[The design](../design/relay.md#live-work-goes-first) has the rules. The rate, its target, the calm round trip and the calls of a calm replica are gone.
