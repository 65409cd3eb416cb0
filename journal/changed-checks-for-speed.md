# Checks that changed during the work on speed

The reader is a model that wrote none of these changes. It compared df78f9e2 with e65fb634. Verdicts are by reading, unless they say "run", which means a scratch unit test on the new code. It ran no mutant and no real process. Later commits may have mended what follows.

## A deleted test that the new code fails

`FullNetworkTest.heavyLossesOnTheClientsOwnLinksDoNotLeaveThemEverFurtherBehind` lost a quarter of all packets, on a network with room to spare. It required that viewers stayed within 3 s. Its replacement, `lossesOnTheClientsOwnLinksHoldNobodyBack`, loses only readers' packets. The other new test loses 6% of all, and a limit begins at 10%.

Run unchanged, the old test fails in its fifth second. Viewers then get almost nothing:

| After | 10 s | 20 s | 40 s | 60 s |
|---|---|---|---|---|
| Events lacked, of 25 a second | 216 | 461 | 947 | 1,433 |

`RateLimit.hasOverflowed` takes losses on both sides for a policer, and cuts to the floor. The old rule gave a limit up when sending less did not end the losses. Nothing does now. The old code counted resends only while a peer's link had some too, so this is the case that the old test covered: a bad card or tunnel. The known issues no longer mention it. **Put the test back, and end a limit that does not help.**

## Promises

| Promise | Verdict |
|---|---|
| A gateway that reaches no replica keeps its subscribers, and tells them `cut_off` | **Broken by cea11b128.** `Shard` closes movable viewers whether or not the process is ready, and such a gateway turns new clients away. Run on a port that was cut off and unready: it closed the viewer with "no majority", and refused it with "not ready". If the region's replicas are all down, nobody takes it. In a region of one, one failed replica is enough. `design/gateways.md` and the guide still say that clients stay. Close viewers only while the process would take them back |
| Promise 5, on a ready replica | Kept. Only viewers that said `movable=1` are closed. They are taken back, and told their lag. By reading, one that returns while a column is lost gets `not_ready` for that column's topics, where it had a subscription |
| A `status` on each change of state | A return to `live` could wait 2 s, and `docs/api.md` had been changed to allow it. e65fb634 took both back |
| `live` means at most 1,000 ms, and `cut_off` comes within 2.5 s | **Weaker in a crowd.** Run with 4,000 quiet viewers on a thread: the last was told 498 ms after the change, of which 400 are new. So it can be `live` at 1.5 s behind, and hear of a cut after 3 s. The changelog says so, and the API does not. The contract sets no deadline, `lag_ms` is still computed as it is sent, and an event takes the status along |
| A `status` at least every 2 s while not `live` | **Missed by a little.** In that run, 2,736 of 16,000 gaps were over 2 s, and the longest was 2,048 ms. `Statuses.REPEAT_NANOS` assumes that a status leaves at its review. It must leave room for the wait in `StatusLine` |
| Viewers cannot crowd peers off the network, behind a proxy on the same host too | **Weaker.** The host's counts took such a proxy in. Now a policer goes unseen there, as does any full network if peers share the host or have their own. It is listed as `policer-behind-a-proxy`, but as an open bug and not as a cost of this change. Bonds and slow counters are mended in return |
| A backlog's step is at most 1.2 s | It can now be 2.15 s, and reads from disk have no steps. Only the design stated either. `BusyHostsTest` keeps all its limits |
| No limit on viewers under 3% of losses | Now 2%. Only the design stated it |
| No sound home is fenced | A real replacement that was ordered with `--unconfirmed` now stops beside a stale region. That costs availability, loses nothing, and is recorded |

## Eased

| Check | What it no longer asks | To put it back |
|---|---|---|
| `FenceJudge.isMisplaced` | Why an unconfirmed replacement stops. Any stop is excused until it is confirmed, even with no region in reach. One scenario still asks that it goes on | Excuse it only once it has reached a region that hears the old home, or lists another replacement |
| `BroadcastsTest.onAFastNetworkNobodyWaits` | That 50 MB of large events leave at once. It allows 250 ms, and they take 200 (run) | Record it as the window's cost |
| `BroadcastsTest.whilePacketsAreLostOnlyAFewCopiesFollowTheFirst` | Its second half: that a few copies follow, and no more, once the first are read | Ask that of the new window |
| `OddPathsTest`, the isolated replica, which was marked | That its viewer is not reset. The new tests check the close and the sign apart, and none follows a viewer to another replica. A viewer that is not movable is still reset, and the known issue is gone | Test the move, and list what is left |
| `support.test.ts`, the feed's reader, which was marked | That the page says `sent`. It accepts `unknown` | Nothing. The wrong answer is gone, and the guide says so |
| `FullNetworkTest`, the calm host | One look a second. It is now ten | Nothing. That is the design |
| The mutant "One slow host does not set its region's pace" | It was deleted, though the rule lives on as the first answer | Add one for `RoundTrips.receive` |

## As strict

| Check | Why |
|---|---|
| `LostColumnTest.orIfNoneOfThemCanStoreIt` | The window is as wide. It counts from the keepers' last progress, as the design does. The new wait for that has no bound, and should get one |
| `ThinHostTest.aKeeperThatIsFarBehindItsColumnIsNotReady` | Same cap and 8 s, with the way round shut. The old scene now requires that the keeper stays ready, though not that it is level |
| `LoggedSettingsTest.theFirstSettingsAreNotThoseOfOneOddRecord` | Only the set-up changed. The odd replica must still lead |
| `ReplacedHomeTest.oneThatWasFormedOutOfReachLosesNothingToAStaleFile` | It required a store beside the stale region, and now requires a stop. The event from before must still survive |
| `ColumnFaultTest`, a lost column | Eight of 16 are no majority, and the contract promises expiry on time only with all regions healthy. The old check is played with 17, and the other checks with both |
| `HandoffTest.anOrderThatCrossesAParentsWakingIsRefused` | The same 340, 260 and 370 ms, from a measured moment. A new check keeps the calm acceptance inside that window |
| `FullNetworkTest`, the two tests with 5% of losses | Replaced by a stricter one. Both still pass (run) |
| `ManyBroadcastsTest`, `Scene` | A new fake for the new signal, with the same limits |
| `TabVersionsTest.notEvenIfTheyHoldItsFirstJoin` | The late socket now opens before it is given up, as a real one must |
| Python's paused replay | Its fake server obeys `resumes`, and `WebSocketTest` asks that of the real one |
| `outbox-claims.test.ts`, `outbox-owners.test.ts` | Stricter: a stranger's event is not shown at all |
| Two marked tests of `UnfencedHomeTest`, and one of `WatchTest` | Moved to `ReplacedHomeTest`, `SharedLifeTest` and `InTransitTest`. What still fails is marked there |
| `NewLifeTest`, `SlowReplayTest`, `HealingTest`, `HostJudgeTest`, `HoldEvidenceTest`, `WholeHoldTest`, and the rest of `FullNetworkTest` | Marks came off, and the limits are the same |
| Other mutants | They follow their code. Two of the fence's and one of the hold's name a new test |

The other edits follow a changed signature or format. Nothing in `lab` changed.

## Gone with their code

- `HostTrafficTest`, and the card that counts once a second. `HostBytesTest` and `TcpInfoTest` cover what replaced them.
- `BacklogPaceTest`'s checks of a lane's lag behind the others, and of the cap on a step.
- The mutant for a host's stalls. Its test stays.
- The heartbeat of 0.5.0, which cannot join this release. That of 0.8.0 took its place.

## The two proofs

**`unfenced-home-serves-on` holds,** for old machines that reach nothing which knows. They cannot tell the two histories apart, and 0.7.0 cannot be changed. It does not rule out a narrower fix, where the sites can reach each other, and the marked test cuts no link between them. The entry names that fix and did not build it.

**`stale-region-feeds-the-old-home` holds only while a home may be replaced with a second region away.** The histories do look alike. But its second option is a fix that costs availability, and the entry declines it. A replacement could wait for every region by default, and go on under `--unconfirmed`. The loss would then need an operator's waiver. So this is a choice, and the entry should say so.

## Also

`RateLimit` cites `journal/holding-viewers-back.md`, which does not exist at e65fb634.

## What was then mended

- An unready process, such as a gateway that reaches no replica, keeps its viewers: `StrandedTest.aProcessThatWouldNotTakeThemBackKeepsThem`.
- Only a viewer whose homes are all `live` waits in `StatusLine`. A home lags before it is `cut_off`, so that news, repeats and good news come as in 0.8.0. `CrowdStatusTest.noneWaitsOverTwoSecondsForARepeat` failed before. The first `lagging` can still be 400 ms later in a crowd.
- Readers that are not movable have a row in the known issues.
- `FenceJudge`'s excuse is **not** narrowed yet.
- The change to `ColumnFaultTest` went with [its fix](bugs/lone-receipts-void-the-hold.md), and `ThinHostTest` is as it was.
- `FullNetworkTest`'s stray losses are back unchanged, and pass. Large copies that wait on a free network are a marked bug.
- `LiveChangesTest` failed twice on a busy machine. It gave a region's only voter the new file before it started the newcomer, which the guide forbids, and passed only if that one started within 2 s. It now follows the guide, and still allows no failed publish. No second model has read that change.
