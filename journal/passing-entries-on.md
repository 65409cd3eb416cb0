# Passing entries on

## The problem

A leader sent each entry to 39 followers. At a home's share of the full load that is 43 MB/s from each
of eight replicas, and under 1 from the rest. [Columns](columns.md) cut what a replica takes in, and
would have left the leaders as the busiest processes.

## Options

| | |
|---|---|
| A chain, or a deeper tree | Fewer copies from each, but a hop more for each level, and a stall anywhere holds up all below it. Not built |
| Forwarders that also gather acknowledgements, as in PigPaxos | Saves the leader 33 small frames an entry. But a forwarder then waits for its slowest follower, and the leader counts second-hand votes. Not built |
| Forwarders for appends only | Chosen. The quorum's code is untouched, and a forwarder can only delay |

[Two levels were no gain](spreading-in-a-region.md) for pullers, since every replica pulled and the
bytes were already even. Only eight of forty lead.

Notices of commit and heartbeats take the same way as entries. Sent directly they would overtake the
entry that they name, and the follower would refuse them.

## By itself

`bench/publishing/leaders 40`: one home of 40 with peer TLS, 30,000 events/s, on one 32-core machine. e1b3e0a
against the same with forwarding off, in turns, three runs each.

| | Directly | Through forwarders |
|---|---|---|
| A leader sends, MB/s | 47.7, 42.7, 42.8 | 17.7, 16.6, 15.4 |
| The others, on average | 0.6, 0.7, 0.7 | 7.0, 7.4, 7.6 |
| The most that any sends | 49.3, 43.6, 44.9 | 23.8, 31.8, 31.2 |
| A leader's cores | 0.99, 1.16, 1.15 | 1.10, 1.08, 1.08 |
| The others' | 0.71, 0.69, 0.68 | 0.71, 0.71, 0.69 |
| Acknowledged after: p50, ms | 52, 35, 35 | 38, 37, 37 |
| p99, ms | 1,180, 163, 136 | 214, 247, 155 |

The machine was saturated, and its host took time from the first direct run. So the bytes are sound,
and the rest says only this: the hop costs about 2 ms, the p99 is no better, and a leader saves about
0.07 core. Loopback makes bytes cheap. The gain is for a network that charges for them.

## Wrong guesses

**That any late acknowledgement should bring direct sends.** The first version (1470a4d) sent directly
for 250 ms to each follower that was 30 ms late, and to its whole share if it was a forwarder. On 40
overloaded machines the busiest replicas, most likely the leaders, then sent 23 to 33 MB/s. A follower
that is slow by itself gains nothing from a second copy. Now a forwarder is bypassed only if its whole
share is slow, and a lone follower only after 200 ms. In the simulator, with every follower pausing for
20 to 80 ms twice a second, a leader sends 7.3 copies an entry where it sent 14.5, and a publish takes as
long. The price is one wait of 200 ms for a follower whose link from its forwarder is cut.

**That starting each lane at another follower would spread the work.** It did until forwarders were
replaced. Every leader then chose the same prompt few, some of them leaders, which is the third row of
the table. Acknowledgements now say how many lanes their sender has (80b61c9).
