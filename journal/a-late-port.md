# A late port does more, and not less

## The problem

When ten hosts of 40 were left 0.8 of the core that they use, their viewers were 6 s late, and tens of thousands timed out. A starved port delivered less for its processor time the later it got. While pages were told of lag, statuses were half as many as deliveries.

## Method

`bench/viewers/slow-port/run` gives one process one core, 11,000 TLS viewers and 16,000 deliveries a second, and stops it for more and more of the time. It has no neighbour to send viewers to. Unless it says otherwise, each pair of builds below ran side by side, **once**, on a machine that was badly overloaded: a calm delivery took 30 µs of the port, and most calm phases were spoiled. The share at which a build gave way moved by ten points between runs. So compare only within a pair. No run had a violation.

## The cliff was a line

We expected the tails: they dropped events after 1 to 5 s. That was the effect. The cause was the guard against floods. A viewer that had waited 250 ms joined the line for replays, which has a ninth of the turns, and **could not rejoin the live line until it had been served there**. So the live line stayed short, and the surplus waited about nine rounds. The tails' age followed the last wait that was sampled, which was nearly always a short one. The surplus lost its events, read the log, was told of lag, and timed out. Newcomers waited behind it.

- A live viewer now always keeps its place. The way past a flood is a line of its own.
- Tails go by the wait of the first in line, which is a fact. Past their budget the longest are cut, and not the oldest, so a flood costs other topics no read.
- Slices wait for the port only when it is short of memory.

| A gateway loses | Before: p99, s | Deliveries for each ms | Dropped | After: p99, s | Deliveries for each ms | Dropped |
|---|---|---|---|---|---|---|
| Nothing | Spoiled | 28 | 0 | Spoiled | 27 | 0 |
| 50% | 2.2 | 34 | 0 | 0.7 | 33 | 0 |
| 65% | 4.1 | 22 | 4,376 | 1.6 | 41 | 0 |
| 75% | 15.6 | 6 | 4,620 | 2.0 | 55 | 0 |

A second run of the new build gave 1.1, 2.0 and 2.1 s, and dropped one viewer. The three changes were not timed apart.

## The second cliff is the client's patience

A page leaves after 4 s of silence. Once a round took about 3 s, nearly every viewer went within 5 s, and deliveries fell to about 1,000 a second. Whoever is first in such a line has just left, so every turn is wasted. That happened at 75% in six later runs, and at 65% in two on slower cores. **It is softened, and not gone.**

| Change | Evidence by itself |
|---|---|
| A ping joins a line of over 1 s early | A test only. In its one pair, this build gave way at 75% and the one without did not. It also had the port's new polls, and builds with those alone gave way too |
| A late thread starts 40 sockets a second, and reads its sockets only every 10 ms | None. Handshakes and closes could otherwise each take about half of its time |
| A thread that misses ticks still reviews their rounds | A test: statuses keep their 2 s |
| A viewer who is owed more than one write goes on in the second line | A test. A hot topic's 28 KB a second did not fit one write in each round. Inferred: that was the p99 of 7 to 10 s in some seconds with no drops |
| A viewer whose turn would come too late waits with the newcomers | In a test with 8,000 viewers and room for 4,480, 3,732 stay, against none. In one pair of real runs, with the slower reading of sockets, 2,060 deliveries a second were left at 80%, against 80 to 1,260 once the other had collapsed. But it began to drop viewers at 75%, after a stall of 2 s, and the other only at 80%. It had lost 9,600 by the end, as the other had |

All the changes together were played once on a cold **replica** with 7,000 viewers, and then 81d68029 on the same core. The compiler took over a third of its time, and both builds gave way at 50%. The new one dropped more viewers at first, and kept serving the rest.

| It loses | 81d68029: p99, s | Deliveries for each ms | Dropped | Now: p99, s | Deliveries for each ms | Dropped |
|---|---|---|---|---|---|---|
| 50% | 3.2 | 8.1 | 2,729 | 3.4 | 9.8 | 3,978 |
| 70% | 9.9 | 4.2 | 2,494 | 4.6 | 10.2 | 835 |

With 11,000 viewers that pair cannot be compared, since 81d68029 had already collapsed while it warmed up. The new build then dropped 7,304 at 50%, and still delivered 2,600 a second at 75%.

Sending a viewer who is passed over to the back of the same line kept only 475: those who had left still took a round. The test's first bar, 3,840, was a guess that the design missed. It is now three quarters of the room.

## Asking the client to wait

The port knows that it is late, and the client can only guess. So a thread whose line is 500 ms long now ends each write by asking for 8 s more.

| Option | Verdict |
|---|---|
| A new field in `ping` | Pages of 0.7.0 would ignore it, and four libraries would have to change |
| **`next_bytes`, which every client already answers with more time** | Chosen. It stretches that field's meaning |
| The client keeps its old socket while it dials a new one | The handshakes are what a late port cannot afford |

One pair of gateways, side by side, on a busy machine. Both calm phases were spoiled, and the control's more so.

| It loses | Before: p99, s | Deliveries a second | Dropped | After: p99, s | Deliveries a second | Dropped |
|---|---|---|---|---|---|---|
| 65% | 5.4 | 8,528 | 4,807 | 2.2 | 13,813 | 0 |
| 80% | 6.5 | 4,485 | 2,342 | 7.0 | 11,520 | 0 |
| 85%, and the 6 s after | 11.5 | 3,303 | 815 | 12.3 | 5,765 | 4,341 |

On real hosts that build still lost up to 2,400 viewers a second, of 264,000, in the first 4 s of a cold start or of starvation. A quiet viewer's ping is due with 2 s to spare, and joined the line behind busy viewers who had 4. Such a ping now goes first, once. Only `LatePortTest` shows that: it fails without the change.

The cliff has moved from a round of about 3 s to one of about 11. A thread that goes from prompt to a round of over 4 s at once has had no write in which to ask, and still loses its surplus. **The cost:** if a late replica then freezes or is cut off, its viewers leave after 12 s, and not 4. A page's lease still runs out on time.

## What a status costs

In a cut, 14,000 statuses a second added 38 ms a second to a port that sent only pings, in two runs. That is 2.8 µs each. They add few writes, since a page is pinged every 2 s anyway. Each repeat looked through its session's notices, and once those outgrew their budget, each repeat was noted again. A **change** is dearer: it is a write to every viewer of that home, and added about 200 ms a second for 3 s.

So the frames and their times are as before, for every client. Only their cost fell. This is `Delivery` alone on one core, with no sockets: 11,000 viewers of five homes, 12,000 events a second, and 8 MB of memory swept between calls. The builds ran side by side, three times, and changed cores.

| ms of processor a second | Writes a second | 81d68029 | Repeats are not noted; reviews and turns touch only the session | Also: misses overlap, epochs compare by value, seals share a write |
|---|---|---|---|---|
| Calm | 17,700 → 17,400 | 43, 44, 53 | 31, 32, 34 | **17, 20, 22** |
| Lagging: 26,000 statuses | 19,800 → 19,400 | 59, 61, 88 | 46, 47, 49 | **28, 32, 34** |
| A change each second: 39,000 | 25,900 → 25,600 | 67, 76, 113 | 66, 68, 76 | 52, 58, 83 |
| Cut off: 23,500 | 6,700 → 6,500 | 32, 35, 39 | 17, 18, 20 | 18, 18, 28 |

In a real gateway that chose at random in each call, overlapping the misses took an event from 2.4 µs to 1.7. On real processes the whole saving is about a twentieth of the port, which those runs could not show.

## Not kept

| Idea | Why not |
|---|---|
| Load the next 128 turns' sessions, frames and data ahead ([patch](a-late-port-loads.patch), with its stopwatch) | No gain when calm, and up to a tenth worse when late |
| Good news waits for the next write or repeat | It would halve the writes of a lag that flaps, but a page would say `lagging` for up to 2 s too long |
| Pings at exactly their time | Not built. By estimate it saves 2% of writes, and takes 0.25 s from the margin before a page leaves |

## How far from the limit

Calm, `send` and sealing are two thirds of the port, and a viewer's events are too far apart to share a write. `Delivery` is now about 1.2 µs a delivery, of 30. When late, writes are what a round costs: at 16 µs each, 11,000 viewers need 0.18 core to be served once a second, whatever they are owed. Only cheaper writes or fewer viewers move that. The compiler also took 12 to 80 ms a second of the 250 that a starved process had. Inferred: it compiles the late paths for the first time just then, so the training should play a late port.
