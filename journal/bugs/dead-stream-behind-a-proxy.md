# A dead event stream behind a proxy counts against its user (open)

**Found by** a model. Its test was marked in 5b0b5a6e.

**How it shows.** An event stream whose client vanishes behind a proxy (or on a server that is not Linux) counts against its token's `topics` until the proxy or kernel ends it.

**Why it is open.** It is what [the fix for dead sockets](dead-socket-keeps-users-topics.md) left. A stream's client sends nothing, and the proxy goes on acknowledging.

**Test.** Marked, in `MembersTest`.
