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

[A later entry](a-step-for-the-quickest-answer.md) changed these rules. The rate, its target, the calm round trip and the calls of a calm replica are gone.

## What each part gains

Simulated, after a 20 s cut. Hosts have a multiple of their calm need. Each cell gives the seconds until level, and the slowest publish in ms, for two or three seeds.

| | The old pace | Steps |
|---|---|---|
| Six hosts, networks of 2.5 | 8.6 to 9.0; 61 to 84 | 8.2; 73 to 87 |
| Six hosts, processors of 1.4 | 19.5 to 19.9; 294 to 399, and over 500 in the marked test | 18.9 to 19.0; 234 to 263 |
| Three hosts, networks of 2.5, and a quarter of the feed | 15.8 to 17.3; 869 to 988 | 13.9 to 14.2; 331 to 533 |
| One host, a processor of 2.5 | Publishes fail | 17.0 to 17.3; 1,384 to 2,225 |
| Six hosts that pause for 10 ms, and two of them for 25 | 6.9 to 8.0 | 6.3 to 6.9 |

| Part, by itself | Without | With |
|---|---|---|
| The puller caps its link's rate, with steps of 300 ms. Credit alone let the grant run to 100 MB/s, so bytes came in bursts | Publishes of 614 to 664 ms on processors of 1.4 | 467 to 490 |
| A puller's slow index does not stop it while its neighbours wait. One seed, with a puller that pauses for 80 ms | Its neighbours were level after 25 s | 6 s. The puller itself took 33 s, against 37 |

## Real hosts

Two runs of a region of 24, with other changes too, and no control on the same hosts. No publish was refused in either heal.

| | First run | Second, with the core and its workers at a higher priority |
|---|---|---|
| The region's 16 pullers were level after, s | 7.6 to 11.3 | 4.6 to 10.2 |
| They waited mostly for | Neighbours | The first lanes for neighbours, and the last for the link |
| The median delivery was level after, s | 10 | Not read |
| Every viewer was | Not within 16 s, when the next fault began | 14 |

**The goal of 9 s is missed, and so is 11.** In the first run half of the hosts had no processor time left, so longer steps were not tried. Three of them were still storing their copies 17 s after the heal. Two of the region's own lanes took 16 and 18 s to reach the far regions. Their senders were probably among the full hosts, reading from disk.

## What failed

| Try | Result |
|---|---|
| Copies leave a slow index to the lane that the replica pulls | The pulled lane gained nothing, and the others stood still |
| The sender drops its floor of three feeds once the receiver has spoken | Thin hosts' publishes took 491 to 625 ms, and a region of one's 1.2 to 1.4 s. Not kept |
| A sender loads its next chunk while it sends one | With workers that wake up to 90 ms late, 39.7 s against over 40. Reads of 512 KiB in place of 256 took 32.7 s, in one seed. Neither was kept |

A region of one still oscillates: its queue is in its socket, ahead of the pace, and its parent hears a round trip late.
