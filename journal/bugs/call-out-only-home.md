# A region that could only call out never gave a snapshot

**Found by** a model checking clients' records against the promises.

**How it showed.** A home stood behind a firewall that let nobody call in, and fed the other regions as documented. A region that was then emptied, or had to take a new epoch, never got that home's topics.

**Cause.** Feeds use a session that either end may open. Snapshots, repairs and a recovery's questions each dial a connection of their own.

**Fix.** All three dial through `CallBacks`. If a dial has failed, or brought nothing in 250 ms and two round trips, the peer is asked over the session to call instead. The first connection to come up becomes the link, so its users know nothing of this.

| Not chosen | Why |
|---|---|
| Ask another region | With two regions there is none, and after a new epoch only the home has the lanes |
| Carry the stream inside the session | It would need a second reliable transport, and would share the feeds' rate control |

**Cost.** A peer that died within the last 6 s is given up after 1 s and six round trips, and not at once. Both ends need this release: an older one ignores the request.

**Test.** `RefillFromAfarTest#anEmptyRegionIsFilledByAHomeThatTakesNoCalls`, and `#aRegionThatTakesNoCallsIsAskedBeforeARestoredHomeAcknowledgesAnything`.
