# Presence

## The problem

Applications built presence from heartbeat events. Anyone could pose as anyone, and a healed cut replayed stale heartbeats.

## Choices

[The design](../design/presence.md) has the result. Only the first row's two options were both built.

| Question | Chosen | Not chosen |
|---|---|---|
| How members read rosters | A watch | A subscription that stepped back one event. It passed the same scenarios, but a slow reader got every old roster |
| What a note holds | The sender's whole part of each changed room | Single changes. They need order and acknowledgement for each member, and a part usually has one or two |
| Who sends | Each port thread | Each process, which needs a lock or another queue on every join |
| An expired roster | The member that lacks it asks for it again | Rewriting at half of `retention`, which writes for nobody |
| A peer that vanishes | WebSocket pings, to members only | TCP's own timeout, which takes minutes |
| The limit on rosters | 4 MiB/s a home | A limit for each lane, since homes may have different counts of lanes |

Two ghosts appeared while we worked through faults. A tab that returned and then left came back from its old connection's entry. And a roster outlives a leader that dies with the room's last members, so the next newcomer saw them. Each has a rule, a scenario and a mutant.

## Measured

`bench/viewers/people presence`, once, on a 32-core machine that also ran `bench/viewers/people million` on other cores. One home of five replicas, each on two cores with 10,000 viewers. Every viewer joined one of 15,000 uneven rooms within 5 s, or a board of about 7,500, and changed its state every 10 s.

| | p50 | p99 | Most |
|---|---|---|---|
| From a join to the first roster | 0.33 s | 1.25 s | 4.1 s |
| From a state to its roster | 0.22 s | 1.66 s | 4.1 s |

A replica took 0.11 cores before any join, and 0.41 with presence. It sent about 3,900 rosters a second. Several regions, and a board of 300,000, have not been timed.

A member is charged about 1 KiB at its lane's leader, so a replica with 8 GiB can lead about 110,000. A home with 400,000 members needs four leaders, and so at least four lanes.
