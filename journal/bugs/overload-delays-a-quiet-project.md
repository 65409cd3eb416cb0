# An overload through gateways delays a quiet project (open)

**Found by** a model. Its test was marked in dd7f1a2b.

**How it shows.** In an overload through gateways, a quiet project's publishes can be stored late. CI does not run this test.

**Why it is open.** It has not been traced. No fix has been tried.

**Test.** Marked, in `HeavySeedsTest`.
