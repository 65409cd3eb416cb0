# An overloaded home of five stores too little (open)

**Found by** a model. Its test was marked in dd7f1a2b.

**How it shows.** An overloaded home of five can store only half of what it could. CI does not run this test.

**Why it is open.** It has not been traced. No fix has been tried.

**Test.** Marked, in `HeavySeedsTest`.
