# Testing the mended answers

This is a black-box test of what is new since 0.5.0, by a tester who wrote none of it. It ran real processes from the manual, in network namespaces, on four cores of a heavily loaded machine. The JVMs ran with the first compiler only. So a time counted only beside 0.5.0, and a wrong answer always counted. The code changed during the test, from 2da0be88 to 25a54f26. The scripts are not in the repository.

## What broke

| What happened | Control | Since |
|---|---|---|
| **A home with a small heap stopped, with no fault.** At 100 kB/s and 96 MiB, 1,254 of 2,502 publishes got 503. At 2 MB/s and 200 MiB, 1,751 of 2,001 did | 0.5.0 at 96 MiB refused none. Nor did this release at 256 MiB | [Fixed](bugs/small-heap-never-checkpoints.md), and tried again at 64 to 128 MiB |
| **A page was `live` and wrong despite the checksum.** A snapshot that was read in two statements, and cached for 5 s, was believed on its second load. The page stayed wrong for all 30 s | None was run | [Fixed](bugs/cached-torn-snapshot.md) |
| **A seal missed a rollback across two new epochs.** All 24 lost cursors were still accepted | Across one new epoch, none was | Two and three are now witnessed. Four are not, as the manual says |
| **`lantern form` formed a region that had lost every disk, with no `--accept-loss`.** The region that held its events was cut off from it, though the command could reach both | With the link up, the order was refused | Fixed, and tried again |
| **A refused `lantern upgrade finish` ended the way back, and did not say so.** A replica was killed a few seconds before the order. The command said that the level had not risen. The others then refused that replica on 0.5.0. Its last notice had probably still counted | With 6 s between the kill and the command, the replica went back | Reported, and not tried again |

Smaller things:

- An order to form outlived its killed command. The manual now says so.
- A call of `lantern_pulse()` inside a transaction that stayed open for 20 s made pages say `lagging`, though another connection pulsed as usual.
- After the level had risen, one replica of 0.5.0 on an empty folder made `lantern status` say "Feature level 1 of 2".
- A gateway with 64 MiB took about 2,700 of 3,000 topics, and answered `not_ready` for the rest.
- A page that witnessed a rollback skipped an event and said `live` before its reset came, in both runs. The manual allows the home a few seconds.

## The promises, and what was done

### The five promises, owners and sound epochs, under faults

Six runs had two regions and a gateway. Two of them had a region of 16, and two began on 0.5.0 and changed a process's release 12 times each. Together they had 41 faults, 26,541 events, 191,325 deliveries, 18,200 answers about owners, 839 races and 15,246 seals shown. A seventh run ended at the refused `upgrade finish` above, before its last check.

The faults were kills, pauses and isolation of the busiest leader, power cuts of a whole region, empty and old disks, cuts between regions, and killed gateways. A power cut here clears the host's memory, but drops no unsynced write.

| Promise | Check | Result |
|---|---|---|
| Acknowledged events arrive once and in order, and refused ones never | A subscriber on every process, against a record of every attempt | Held |
| The manual's table of owners | Random events, resets, claims and releases, each answer against a model | Held |
| A topic has one first owner | Three writers race for it, through random processes | Held |
| A seal of a sound history ends no epoch | Old seals, cut and altered ones, and those of another home | Held |

One more run had mixed traffic, 21 overlapping faults and a retention of 20 s. Its 17,685 acknowledgements and 108,207 deliveries broke no rule.

### Owners

| Promise | What was done | Result |
|---|---|---|
| An owner does not expire, and is as durable as an event | 300,000 topics were claimed, and their numbers went to disk. Strangers sent 196,000 publishes after expiry, a refill of every disk, a power cut, a lost index and a new epoch | All were refused |
| An owner outlives changes of voters | Growing, vouching and shrinking | Held |
| Naming a writer needs the `reset` grant | Five requests each through a replica, another region and a gateway | All got 403 |
| A request's events for a topic are stored all or none | 23 odd requests with writers | Held |

The first run of the 300,000 topics met the small heap's stop, and 500 of its last 38,000 answers had an unexpected number. Its keys lasted 5 s, so its retries probably outlived them; that was not traced. On the fixed build there was no retry and no wrong answer.

### Seals

| Promise | What was done | Result |
|---|---|---|
| One returning client ends a rolled-back epoch | Whole machines went back, with their guards. The witness came directly, through a gateway, through another region's gateway, and as the JavaScript client | Held. A publisher's seal was cleared in 1 to 4.3 s |
| The same, in harder cases | Twice to one snapshot; after a recovery; after expiry and two reboots; in an epoch that 0.5.0 began | Held |
| Seals of ended epochs end no more | 12 restores, rebuilds and power cuts, with every earlier seal shown after each | Held |
| A bad seal fails no publish | Another cluster's seal, 8 odd headers and 10 odd frames, on three kinds of process | Held |

### Forming and upgrading

| Promise | What was done | Result |
|---|---|---|
| An empty region acknowledges nothing before its order, or while a replica is down | New and lost regions, with two of three replicas up | Held |
| The order is safe to repeat | Twice at once, and with `--accept-loss` on a formed region, also while the only log was down | No event was lost |
| An interrupted forming loses nothing | 11 rounds under load, with the first leader killed or wiped, or all rebooted | Held for 19,493 events |
| The cluster's name is required, and can be added | The changelog's steps, from an unnamed 0.5.0 | No epoch changed |
| An old, dead or cut-off process holds the level back | `lantern upgrade finish` against each | Held, but see above |
| An upgrade can be taken back, and 0.5.0 is refused after it | Replicas and a gateway, under load; on their own folders and on an empty one | Held |

### The outbox and pages

| Promise | What was done | Result |
|---|---|---|
| Idle boards are claimed | 20,000 boards | No stranger got through. A rebuilt home was claimed again |
| A page computes PostgreSQL's checksum | 37 odd keys and values, `__proto__`, and `1.50` | Only the last two reloaded the page |
| Each page ends equal to its own database | A freed topic, a stranger, two databases, a new name, a restart and a rebuilt home | Held |
| Pages say `lagging` without the pulse | Also across a new generation and a restart of the database | Held |
| A removed region's rows are dropped | Boards that moved, were deleted, or stayed | As the manual says |
| A snapshot of a lost epoch is refused | 24 topics on three processes, also after expiry, a power cut and a refill | None was `live` |

### Serving, heaps and overload

| Promise | What was done | Result |
|---|---|---|
| Shared reads give each reader its own answer | 28,384 reads of history and 1,994 subscriptions from near cursors, across resets and expiry | None of 186,705 events was wrong |
| The largest requests fit any heap | Events of 256 KiB, arrays of 4 MiB, replays, a backlog and a refill, at 64, 128 and 256 MiB | Held. At 64 MiB the backlog took six times as long |
| Expired segments are deleted | Kills while large events expired | No event was lost, and no deleted file stayed open |
| A home stores what it can | Syncs 300 ms slower, and 1.6 MB/s from another region | None of 2,002 was refused; 0.5.0 refused 608 of 2,000 |
| It is well again within seconds | 3 MB/s just after a cap of 8 Mbit/s was lifted, four times | In the first 3 to 5 s it refused 46%, 10%, 30% and none. 0.5.0 refused none |
| A quiet project is served as usual | Floods of small events | Held on fast disks. On slow ones 1 of 450 was refused at 256 MiB, and 52 of 401 at 96 MiB, where 0.5.0 refused none |
| The same | Arrays of 4 MB, beside 500 stalled clients | Not held: 18% failed at 256 MiB and 35% at 96 MiB, where 27% failed on 0.5.0 at 96 MiB. This is like the known issue of stalled clients |

## Not tried

The React hooks were only read. Also not tried: real browsers, the Java publisher, TLS, Kubernetes, a failover of PostgreSQL, a relay of 0.5.0, full disks, machines reverted with their memory, the level's rise after its hour, and more than two regions.
