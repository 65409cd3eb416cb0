# A Java subscriber that often subscribed never left a frozen replica

**Found by** a model that was testing the libraries. Its program opened 20 short subscriptions a second. 90 s after its replica was paused, it still said `live`, and lacked an event.

**Cause.** Silence was counted in whole waits of 100 ms. Each new subscription cut the wait short, and a short wait counted for nothing.

**Fix.** Silence is read from the clock, from when the listeners finished with the last frame. One step counts for at most a second, so that a pause of the subscriber's own process does not end a healthy socket.

**Test.** "a silent socket is left, however often the application subscribes", in the conformance suite. TypeScript, Python and Go passed it unchanged.

**Cost.** None known.
