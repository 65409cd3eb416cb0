# A paused watch said `live` when its tab was shown in a cut

**Found by** a model testing browsers.

**How it showed.** A page had only watches with `pauseWhenHidden`. Its region was cut off while the tab was hidden. `onStatus` stayed `live`, and once the tab was shown the watch said `live` with an old value, until the next frame.

**Cause.** A replica sends no status of a home in which the socket has no topic. The client counted a paused watch as a topic, and so kept the last status.

**Fix.** A paused watch holds no home. Such a home is `lagging`, with no known lag, until the replica speaks of it again.

**Test.** `watch.test.ts`.

**Cost.** `onStatus` says `lagging` of such a hidden tab.
