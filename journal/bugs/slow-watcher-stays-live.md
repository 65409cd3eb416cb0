# A slow watcher stayed `live`

**Found by** a model that was testing real processes. 0.7.0 has it too.

**How it showed.** A topic had four values of 60 KB a second. On a link of 120 kbit/s, a raw WebSocket's `watch` ran 4 to 9 s behind and was sent no further status. A `subscribe` on an equal link said `lagging`. The contract says that `lag_ms` bounds how far the connection is behind, and excepts no watch.

**Cause.** A blocked connection has no turn, and a status was worked out at the end of a turn. By then a subscription still has a backlog, but one value has brought a watch to its head.

**Fix.** If a watch has lacked a value for over a second when its socket drains, the next turn begins with the status. A rest for `every_ms` does not count, and no other connection's turns change.

**Test.** `WatchTest.aWatcherThatTakesSecondsOverEachValueIsLaggingUntilItKeepsUp`, and its mutant. Two more cases keep a brief block and a pace from counting.

**Cost.** One small write for a late watcher, about each 1.3 s at most. The status first shared the values' write, and `SlowLinkTest` failed, since it took a value's room.

**What is left** is `sent-values-count-as-arrived`. The server counts a value as sent once it has begun to write it, and does not know what lies in the socket or the network. So a link that needs just under a second for each value leaves a watcher `live`. A subscriber has the same blind spot, but on such a link its backlog grows and gives it away. A fix needs the client's or TCP's acknowledgements. The JavaScript client's round trips bound it at 7 s.

One run each, of 99 samples, with the tester's script:

| Link | Samples that were `live` and over 3 s behind |
|---|---|
| 120 kbit/s, 0.7.0 | 99, and up to 8.8 s |
| 120 kbit/s | 0 |
| 300 kbit/s | 0 |
| 550 kbit/s | 29, and up to 3.4 s |

The tester also saw it on a host whose own link was full. That was not run again.
