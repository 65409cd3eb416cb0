# After a puller's pause, events were admitted twice and no repeat was counted

**Found by** a model that was testing faults of networks on real processes.

**How it showed.** Sydney's puller stood still for 0.6 s, twice. Lisbon stored 13,984 events. Sydney admitted 14,547 as new, and counted 0 repeated bytes. A split of 3 s did the same. No subscriber got an event twice.

**Cause.** The standby took the lane, and asked for what the running replicas lacked. The old puller woke, and stored the same entries from its socket. Each judged a repeat only against its own copy.

**Fix.** The successor leaves its first entries uncounted until it can ask the other. [The design](../../design/relay.md#counting-second-copies) has the rules.

| Other option | Why not |
|---|---|
| The old puller stores nothing after a pause | It does not know of a split for 400 ms, and has counted by then |
| Every puller counts an entry once its neighbours have it | Resting neighbours report every 2 s, so the counters would always be late. Prompt answers would add packets to every entry |
| Count at once, and withhold as many later events on finding an overlap | The count stays wrong while the lane is quiet |
| Wait for as long as a neighbour is silent | The counters would stand still for a minute whenever a machine vanished |

**What the simulator added.** A trial judge required that no two running replicas had admitted one position. It broke in 4 of about 80 seeds, since the first design asked only neighbours that had been seen with the duty. A replica that has just started has seen none, and two may replace the same puller while apart. Now all who are silent at a takeover are asked. The judge then broke in 2 of 150 seeds. The one that was traced had taken a hang-up for a death, behind a one-way cut. Now only a refused connection is one, and both seeds passed.

**The judge, again.** It is now `CountersJudge`, with no excuse but for jumping clocks. `CountersTest` uses it, and so do the random worlds with `JAVA_OPTS=-DjudgeCounters=true`. Three more causes were fixed, each with a scenario and a mutant:

| Cause | Fix |
|---|---|
| A minority was fed for over 4 s, and the majority pulled the same entries later | A puller waits for as long as its side is no majority, or a neighbour names another puller |
| A restored home sent its old entries again: 340 admitted of 221 | Nothing is admitted that a copy in the region is known to have had |
| The entry that comes with a snapshot was always admitted | It is counted as any other |

120 seeds of `columns` then passed, and 88 of 90 of `faults`. Seeds 8460007 and 8460051 failed, so CI's worlds do not have this judge. One of 108 scripted runs counted 77 repeated bytes too few: a neighbour's copy overtook a piece when nobody was left to ask. Also asking the last neighbour that had claimed the duty did not help, and was taken out.

**Those two seeds** were traced later, on 63c87e19, since later builds draw other worlds. Neither is a long split. Only the counters are wrong. 60 new seeds from 9100000 passed with the judge.

| Seed | Cause | Now |
|---|---|---|
| 8460051 | The home was restored twice, so the log that it sent again spanned two earlier epochs. A replica remembered its region's furthest copy in one epoch only, and took both for new. A scenario admitted 617 events of 418 | It remembers one for each of 16 epochs. The seed still fails, on the oldest epoch's entries alone: a replica knows only the epochs that it has seen since it started |
| 8460007 | Two replicas replaced one puller while apart. On meeting, each stopped asking the other, which it does once that claims no duty and is not ahead. Both then stored an entry that was on its way, asked only the third replica, and admitted it | Not fixed. It would have to go on asking a puller that has resigned, for as long as that one's pieces may arrive |

**What cannot be exact.** While a former puller is silent, its successor must stop counting or risk counting twice. Paying the excess back from later events would not do, since the duty usually returns to the other replica. That is `long-split-admits-twice`.

**Test.** `CountersTest` pauses and splits pullers for 0.45 to 10 s. The region's admitted events must equal the home's, and its repeated bytes must equal those that the simulated network delivered twice.
