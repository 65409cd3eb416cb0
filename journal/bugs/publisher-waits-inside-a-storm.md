# A publisher that connects in a storm waits behind the viewers

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** Under TLS, a publisher that connects in the midst of a storm of viewers waits seconds behind them, unless they are Chromium's.

**Fix.** No browser shares its line any more, and it is [sent to neighbours that have room](../turning-a-crowd-away.md). It still waits among other viewers if every replica is full.

**Test.** `UntoldSocketsTest`, whose lobby is now told that its neighbours have room.
