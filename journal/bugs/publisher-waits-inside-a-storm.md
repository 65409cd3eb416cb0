# A publisher that connects in a storm waits behind the viewers (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** Under TLS, a publisher that connects in the midst of a storm of viewers waits seconds behind them, unless they are Chromium's.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `UntoldSocketsTest`.
