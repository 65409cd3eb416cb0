# The fault model, read again

**Problem.** 0.7.0 listed 17 known issues that lose events or answer wrongly, and that a review found to be beyond any system. They stood among 108 others, so a reader could not tell a bug from a condition. A second model read each argument, and asked one thing: would a safe default or a refusal end this? It read the arguments and the tests, and ran nothing.

**Decision.** The promises state [five conditions](../docs/promises.md#the-fault-model). Each case stays listed, with its test, which `./test marked outside-fault-model` runs.

| Case | The refusal that was weighed | Verdict |
|---|---|---|
| `known-1-rollback-unseen`, `seals-miss-some-rollbacks` | Wait for an operator, or start an epoch, whenever a majority has rebooted | Stands. Neither brings an event back. One makes every power cut an outage, and the other breaks promise 3 under an ordinary fault |
| `witness-skips-before-its-verdict` | Serve no page until its seal has been judged | Stands for a cut-off region, which promise 5 says must serve. The 5 s wait could have no end where the home is heard. That would only narrow a case in which the events are lost already |
| `rebuilt-homes-inherit-a-rollback` | Void all older tokens after any outage | Stands. It would void good tokens with no mistake made |
| `reverted-replica-gives-numbers-again` | Need every replica for every election | Stands. No replica could then be down |
| `revert-repeats-tls-nonces` | None is known for TLS | Stands |
| `old-image-loses-publishes` | An operator confirms each reboot of a region of one | Stands. We hoped that [the fence](fencing-a-replaced-home.md) would end it, but the image belongs to the same forming as its region |
| `drill-folders-take-publishes` | Two of three wait for the third | Stands. One old disk could then stop a home |
| `future-cursor-is-reached`, `old-epoch-takes-other-topics-cursor`, `eventsource-2-skips` | Sign each cursor | Stands. The contract lets clients build a cursor from an epoch and a number, and the third cursor is a true one |
| `future-iat-works-later` | A margin on each revocation | Stands. No margin bounds a wrong clock |
| `known-misdescribed` | No page is `live` without a checksum, as none is without a pulse | Stands, less firmly. It would catch honest slips. But it makes every application write the same function twice, and a wrong one can still send a checksum that fits |
| `old-backend-fools-the-pulse`, `stale-snapshot-believed` | Load again without end | Stands. That shortens the fault, and does not end it |
| `unclaimed-board-shows-a-stranger` | Keep pages from `live` until the relay has claimed their boards | Stands for a refusal: a relay learns of a lost history too late. But it is not beyond any system, since [a new field in the frames would end it](bugs/unclaimed-board-shows-a-stranger.md). That was not built |
| `known-14-needless-epoch` | | Not a condition. Pausing machines is an ordinary fault, and Lantern answers with an explicit reset that was not needed. It stays a known issue |

## A third reading

Another model read the arguments once more, and was stricter. It holds `unclaimed-board-shows-a-stranger` refuted, since a fix is known. It also notes that a reset or a refusal would end `old-epoch-takes-other-topics-cursor`, `stale-snapshot-believed` and `known-misdescribed`, at the price of cursors and programs that work today. So the promises no longer say that Lantern cannot tell in every case. All four need a fault or a mistake that the conditions name, and none was changed. `unclaimed-board-shows-a-stranger` has since left the conditions, and is [an open bug](bugs/unclaimed-board-shows-a-stranger.md).
