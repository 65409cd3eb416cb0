# A slow watcher stayed `live`

**Found by** a model that was testing real processes. 0.7.0 has it too.

**How it showed.** A topic had four values of 60 KB a second. On a link of 120 kbit/s, a raw WebSocket's `watch` ran 4 to 9 s behind and was sent no further status. A `subscribe` on an equal link said `lagging`. The contract says that `lag_ms` bounds how far the connection is behind, and excepts no watch.

**Cause.** A blocked connection has no turn, and a status was worked out at the end of a turn. By then a subscription still has a backlog, but one value has brought a watch to its head.

**Fix.** If a watch has lacked a value for over a second when its socket drains, the next turn begins with the status. A rest for `every_ms` does not count, and no other connection's turns change.

**Test.** `WatchTest.aWatcherThatTakesSecondsOverEachValueIsLaggingUntilItKeepsUp`, and its mutant. Two more cases keep a brief block and a pace from counting.

**Cost.** One small write for a late watcher, about each 1.3 s at most. The status first shared the values' write, and `SlowLinkTest` failed, since it took a value's room.

**What was left** is [`sent-values-count-as-arrived`](sent-values-count-as-arrived.md). The server counts a value as sent once it has begun to write it, and does not know what lies in the socket or the network. So a link that needs just under a second for each value leaves a watcher `live`, as does a socket that takes two values at once. A subscriber has the same blind spot, but on such a link its backlog grows and gives it away. A fix needs the client's or TCP's acknowledgements. The JavaScript client's round trips bound it at 7 s.

The tester's script takes 99 samples. 0.7.0 had one run. Of the two others, the first was before the status had its own write.

| Link | Samples that were `live` and over 3 s behind |
|---|---|
| 120 kbit/s, 0.7.0 | 99 of up to 8.8 s |
| 120 kbit/s | 0, and 0 |
| 300 kbit/s | 0, and 7 of up to 5.4 s |
| 550 kbit/s | 29 of up to 3.4 s, and 56 of up to 3.6 s |

Seeds 1 to 30 of `faults` had six late watches. Their counts were the same with the fix as without, but for one more seal.

The tester also saw it on a host whose own link was full. That was not run again.
