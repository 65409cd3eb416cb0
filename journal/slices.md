# A gateway is a filter and a position

## The problem

At `6137135` a replica decompressed every event that a gateway watched, kept an object for each
watch, and met any stall the same way: it dropped events, sent the heads later, and the gateway read
each topic that had moved. A read costs about five live events. So a backlog made more work than the
load that had caused it, gateways that waited for their reads moved and asked again, and 100 of them
ended 37 s behind. [Three rules about when not to move](gateways.md) had not cured that.

The rule now is that catching up may cost no more for each event than keeping up.

Five replicas of 8 cores gave this, on many machines, with the home 100 ms away:

| Gateways | Viewers | Deliveries/s | p99 | A gateway | A replica |
|---|---|---|---|---|---|
| 10 | 150,000 | 191,000 | 167 ms | 0.36 core, 6.4 MB/s, 270 MiB | 1.05 cores |
| 35 | 525,000 | 669,000 | 255 ms | 0.34 core, 6.4 MB/s, 270 MiB | 1.5 cores |
| 100, at 40% of the rate | 1,500,000 | 750,000 | 138 ms | | |
| 100 | 1,500,000 | 1,750,000 of 1,910,000 | **37 s** | 0.42 core, 7.8 MB/s, 290 MiB | 2.7 cores |

When half the viewers returned after 20 s, 99% had caught up in 9.4 s on 10 gateways. On 35 and on
100, as a replica was killed, it took over 50 s.

## Options

| Option | Result |
|---|---|
| Keep the design, bound the replica's turns, and add replay threads | In a throwaway build, 150,000 returning viewers took 14 and 20 s in place of 30 to 41 s |
| Keep a few seconds of each watched topic on the replica | Not built. It is a second copy of the log, and a longer stall falls off its end into reads again |
| Send every gateway the whole log | Not built. Each would take in the world's feed, which is what a gateway is there to avoid |
| **Slices of the log, from a position** | Built. A pass over the log serves whoever is at an entry, live or lagging, so there is no second path |

## The seam

A position says "all my topics, through here". It is true of a new topic only if that topic's head
is from that position or later, and a quiet topic that missed its last event would never show it.

| A watch comes while the replica is behind the gateway's position | |
|---|---|
| Make it wait | If the replica that had the last entry died and the home is cut off, no client could subscribe in that lane until the cut heals |
| Keep a position for each topic | That is the table of watches again |
| **Take the lane's position back to the head's** | A few events come twice and are dropped by number |

The gateway must hear that the position went back before it hears the head, or a second move skips
the event. Each half has a mutant.

Watches have no ids. A topic is not dropped while an answer is owed, and a gateway never uses a link
again once it has left it, so no answer can be mistaken for another's.

## What the first build got wrong

Figures are from `bench/viewers/storms`, on 32 virtual cores that other tenants shared.

| Guess | What happened | Change |
|---|---|---|
| Four threads, each with its gateways' table | Each parses and looks up the whole feed, which was half of their time. With 20 gateways the replica took 1.46 to 1.59 cores, against 2.47 to 3.17 before slices | Two threads on 8 cores, and lookups whose cache misses overlap |
| Watches and reads are cheap enough to take up as they arrive | One round of the sockets brought a second of them. Those who stayed saw a p99 of 1.0 to 2.3 s, and on 2 cores gateways took the silence for a lost replica and asked for everything again | They wait behind the slices, 2,048 to a turn. The only replica's link is kept through a pause |
| Credit alone paces a gateway | It paces the link, but the port takes events faster than it writes them, and drops those that it has held for a second. Twenty gateways with 0.45 core each fell into reads after a freeze of 2 s, and were up to 10 s late for 18 s | The stream waits while the port's tails are a third full |
| Doubling the patience after each move is the only rule needed | After three moves a gateway waited longer for a frozen replica than it stays ready | A silent replica is left within 1 s |

With the first two changes, one run gave 0.93 core, and 151 ms for those who stayed.

Pacing has a price. A backlog that is sent all at once shares its writes, and a paced one shares
fewer. These are the seconds after a 2 s freeze until p99 was under 500 ms, for gateways of 15,000
viewers that shared 2 cores of a noisy virtual machine. Each figure is one run.

| The stream waits | Three gateways | Four, which fill the cores when calm |
|---|---|---|
| Never (`70b63da`) | 2 | 12; and over 13, still falling behind |
| While tails are a third full (`e349aca`) | 4 | 6 and 11 |
| While they are two thirds full | | 3 and 12 |

With room to spare, pacing may be the slower. It stays because it is the one that ended by itself
every time. The runs cannot tell the two thresholds apart.

## Slow readers

A gateway used to ask its replica to hold all pages while 8 MiB waited to be sent. Slow readers kept
that much waiting for ever, so a bystander's first read stood behind theirs for 13 s, and its cursor
expired there. Now pages of a client whose socket is full have a budget apart and pace nothing.
Beside 600 replays at 15 KB/s, a resume took 7 ms, and 13 ms at worst in 87.

A cursor can still wait for its own connection's window, or for the port's. Giving each read its
cursor's age would be exact, but a replica would have to remember how far each lane had expired at
every past moment. Sending every first read at once would make pages only to drop them. So a cursor
that has waited half a second gets a read of one event, and events outlive `retention` by 1.5 s, of
the 5 s that the promise allows. That proved [not to be enough](one-view-of-a-cursor.md).

## What it cost

`remote` grew from 2,050 lines to about 3,000. The held pages and the rules about busy replicas went,
but positions, credit, dictionaries on the link and a flat table came. A replica's own clients still
have their own table of watches, since they need names and decompressed events.
