# Checks that changed since 0.8.0

The reader is a model that wrote none of these changes. It compared 63f87256 with 41d4369f, and with the fence's redesign at 3743ba10. Verdicts are by reading, unless they say "run", which means one simulated world. It ran no mutant and no real process. Later commits may have mended what follows.

## A loss that no check asks about

`StandbySite` and the testers' scripts always raise a drill's number. Life 1 counts as confirmed, so a site that does not raise it passes for the home. Each case below was run: the real home is killed, and another region is given 1,000 publishes for it.

| The site's file lists its own machines, and keeps the real number | Acknowledged |
|---|---|
| Life 1, ordered with `--accept-loss --unconfirmed` | 957 |
| Life 1, started on a marked backup, with no order | 957 |
| Life 1, ordered with `--accept-loss` alone | 0 |
| Life 2, ordered with `--accept-loss --unconfirmed` | 0 |

Those events are lost with the site. This is what remains of `given-up-replacement-takes-over`. The guide says that other regions refuse such a home, and no longer warns against a drill within their reach. A fix seems possible: a folder of life 1 that is marked, or formed by an accepted loss, could wait for confirmation as one of life 2 does.

## Weaker

| Check | What it no longer asks | To put it back |
|---|---|---|
| `outbox-resets.test.ts`, the backlog. It is new, and then lost one of its two relays | That two relays reset a board once. The race is the product's | Keep both relays. Fix the second reset, or mark a test for it |
| `Silences.areAtOdds` | That no piece crosses twice while one listed machine wrongly refuses another. The product's own refusal is the excuse, in every world | Excuse it only while their files or folders differ in a life |
| `FenceJudge.isMisplaced` | That an empty replica with the right file is never fenced, even where no life was raised | Excuse it only under a raised life, and never once it records a fence |
| `FenceJudge.reachesOneThatKnows` | The 5 s, if the old machine's name for a peer is stale | It is fair, since that machine cannot dial. List it among the excuses |
| `Homecomings.finish` | That a replica takes the new file once the old home is silent. It restarts any that refuses | Restart it only while an old home still works |
| `Nemesis.adopt` | That a damaged machine's successor is sound until it is restored. Its home is also never lost again | Count it as damaged from its first restore |
| `ReplacedHomeTest`, four dropped cases | A late dial back; an abandoned home after the other region restarts; one that looks restored; a drill's folder that was copied | Port them. Run: all four pass |
| The same, two more | A late answer of a wiped machine; a drill's folder whose own region never formed | Port them |
| `RunsTest`, its first test | That a run ends at `OpenRun.FULL_ENTRIES`. It now fills runs by bytes | Keep both loops |
| `ResumableTopicsTest` | That a user who resumes is refused at exactly the former count. The comparison has moved to `Subscriber` | Add that step to `TokenInForceTest` |

## Cases that now expect less, by design

| 0.8.0 | Now |
|---|---|
| A replaced home that is emptied forms again while only a stale region is in reach | It waits for confirmation. The case was dropped. Run: it fails |
| A restored home recovers out of reach | Past life 1 it waits, or needs `--unconfirmed` |
| One disk of the new home goes back to before the order, and joins again | It is fenced until it is marked |
| An old home that never stopped is fenced | It must be stopped, or another region restarted |
| A given-up replacement stands aside for an earlier, listed replacement | With `--unconfirmed` it serves on. A marked test shows that |
| A home of one serves while its listed newcomers have yet to start | It waits for one, or for `vouch` |

## As strict

| Check | Why |
|---|---|
| The testers' fence scripts | No verdict changed. Three steps go beyond the plan: `--unconfirmed` for the first forming in `given-up`'s ordered mode, for a rebuild that cannot hear Sydney, and for one beside an earlier release. Each is the new spelling of the old order. `going-back` passes without going back, and its control now must go back |
| `failover-leaves-feed-readers-wrong` | It judges as before, but its page now gives `generationOf`. A page written for 0.8.0 needs that upgrade step |
| `safari-15-never-gets-events` | It hides Node, so the client still offers compression |
| `feed-example-stores-cursor-early` | One call fails once, where it failed for ever and no indexer could pass. The project has no test with a failing call |
| The five scenarios that use `vouch` | They assert what they did. Run without it, the two about a machine that ran alone fail only where they require that machine to lead, which was the bug |
| Conformance | `typescript` no longer deflates, and `typescript-page` takes that check over, on a real cluster too |
| Mutants | Each mended paragraph breaks the same rule. The fence's 41 became 31, and those that went quote deleted code. None covers `mayBeADrills` |
| `Machine.mark` of an empty folder, and datagrams that either end refuses | Both correct the simulator |
| "Passes no publish to an old home" | It was narrowed from a replica to a region after a seed failed. It is new, and the contract speaks of regions |
| The other changed tests | They follow new signatures or stated changes. The audit is unchanged. No existing limit, timing or seed was eased |

`emptyIfStranded`, `emptyRefusedBackups`, `isMissingFromFiles` and `isForgotten` are gone, which is stricter.

## Two fixes that followed a redraw

| Commit | Verdict |
|---|---|
| 617555d0 | Real. A raised finding passed for a new one, against the rule of the earlier fix. It changes no constant, and has a unit test |
| 05c45711 | Real, but thinly tested. The proof took exactly one beat, so it raced the neighbours' reports. The 150 ms was checked only on the 60 seeds that showed the fault, and nothing ties it to `Health.BEAT_NANOS` |

## The claims that no fix is possible

| Claim | Verdict |
|---|---|
| An old home serves until it reaches a region that knows, and a cluster of one region has none | Not refuted |
| Old machines of 0.7.0 are not stopped | Not refuted |
| A region with the old file and no other word takes the old machines for the home | Not refuted |
| One with the new file only refuses old machines at the listed addresses | Not refuted, if one wrong file must stop no home |
| A given-up `--unconfirmed` home serves its own clients | It holds only as a trade. The two cases look alike, but stopping both would cost time and no event. In life 1 it also takes other regions' publishes, as above |
| A restore onto new machines with no raised number fences nobody | **Refuted.** A marked folder knows that it is a restore, and could refuse an unraised number as `--accept-loss` does |
| `serve --form` on new machines, and two homes that begin under one number | Neither fixed nor argued |

The other faults that earlier entries left open each have a scenario that plays them. Two are fixed only for numbered lives. If 0.8.0 replaced the home, a moved folder still forgets that, and a drill's folder that comes back by blocks is still believed.
