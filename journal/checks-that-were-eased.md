# Checks that were eased

Between 0.5.0 and 0.6.0, 34 checks became weaker. A model that had eased none of them looked for each in the tests at a490a989. A row with a measured result was run in its old form. The others come from reading.

## Back

| Check | Now |
|---|---|
| A revoked token's open subscription is judged though its lag is unknown | `TokenHolder` judges every delivery |
| Ann's late token is not used for Bob | `token-owners.test.ts` requires that a bare JWT whose `sub` names neither is refused |
| One sound disk outvotes a stray while it still runs | `StrayTest.norIfItIsStillRunning` |
| The mutants of an unformed machine's majority, and of the level in the logs | Both are listed again |
| A crowded home has room again in 3 minutes | `CrowdedDiskTest.andTheHomeIsSoonWellAfterIt` has no mark |

## Put back after this reading

| Check | Now |
|---|---|
| `SameAnswersTest` with the usual limits | It runs both ways. `shared-page-serves-an-expired-cursor` is still open, and these nine seeds do not meet it |
| Two mutants of residency may not fall to a world that merely never settles | Their scenarios assert the expiry and the deletion, and the prefix `Progress:` is gone |
| `SharedEgressTest`: lag under 1,250 ms | Seed 1 must meet it again. The worst of five had 925 |
| `LinkFaultTest`: p99 under 300 ms with loss | The same. The worst of five had 232 |
| `LinkFaultTest`: over 333 kB on a very thin link | The same. The worst of seven had 358 |
| `HealingTest`: under 2,250 ms with room to spare | The same. The worst of five had 2,214 |

## Replaced

| Check | Now |
|---|---|
| `ModestHomeTest`: 503 by 3.1 s after disks are told to hang | 2 s after they do hang. That can be later, but it is what is promised |
| `QuietLinksTest`: a split with five idle replicas beside the puller | Three. The old scene fails, but it splits 8 from 8, so the puller is not cut from most of its region |
| Three mutants that whole scenarios caught | The mutations are the same. Unit tests catch two, and a region of 15 the third |

## Marked as known bugs

| Check | Mark |
|---|---|
| Fourteen tests that were turned round to assert the fault | Thirteen assert the promise again, under `known-1-rollback-unseen`, `known-14-needless-epoch`, `unranked-epoch-resets-twice`, `old-epoch-takes-other-topics-cursor`, `future-cursor-is-reached`, `eventsource-2-skips`, `known-misdescribed`, `known-app-moved`, `idle-copy-wins` and `revert-repeats-tls-nonces`. The other is below |
| `HealingTest`: a long cut, under 4,750 ms | `healing-misses-its-aim` |
| `PlanningTest`: two homes burst | `routing-misses-its-aims` |
| `ThinHostTest`: no lane moves on a link with no queue | `thin-link-moves-lanes`, marked after this reading. The median hid that seed 1 fails: lanes are away for 11 s of 20. Seeds 2 to 16 pass |
| `BusyHostsTest`: hosts that a backlog fills | `backlog-fills-thin-hosts`, with a shorter cut. At the old rate, and judged from the healing, a publish took 842 ms |

## Still weaker

| Check | How |
|---|---|
| `live` at Sydney's real distance, in `ClusterTest` and `browser.test.ts` | The links are shortened first. Only the simulator has the full distance |
| `DamageTest`: a home of one loses old segments at any moment | It waits for a checkpoint. The old scene fails, since the lane is dropped. A second test requires a new epoch there |
| The first answer, in the tests of residency and support | `jsonCall` repeats every `not_ready`. Two more files now use it |
| A rebuilt cluster revives no token, on real processes | One replica and one kind of request |
| Events expire during the upgrade run | `retention` is 30 minutes |
| Random seeds go on beside a lasting disk fault | It is lifted if old damage costs the majority |
| `Strays.finish` empties only a folder that ran alone | It empties any, if a lane has yet to form |
| `RoutingTest`: under 18 s behind a thin link | Seed 1 has 18,274 ms, and 7 of 15 miss. `routing-misses-its-aims` lists it, but it shows only with `-DknownBugs=fail` |
| `SlowHostTest`: viewers go within 4 s of starving | It is marked, and counts from the end of the first pause |
| `RhythmTest`: under 250 reads | Up to 1,000 while its own home is busy |
| `StormTest`: each start sleeps 20 ms | Sleeps are skipped after a stall |
| `outbox-lag.test.ts`: a full backlog drains, and one row is left | A part drains, and up to 199 are left |
| `ReplayTest`: pages are shared from the second read | The clock is frozen, and 2,000 reads wait together first |
| `GatewayThreadsTest`: 8 MiB of pages for each of 40 gateways | Over 1,600 KiB |
| The simulator's heap is 1 GiB | 6 GiB |
| `QuietLinksTest`: at most 15 frames | 7.5 for each kind of connection. There were 18, on three kinds |
