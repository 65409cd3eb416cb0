# In rare seeds, a config file is obeyed before its order (open)

**Found by** a sweep of 250 new seeds of `settings`, from 960000, of which 240 passed.

**How it showed.** Three seeds broke the rule that a config file deletes nothing before an order.

**Cause.** Not traced. They may be cases of [a forgotten longer time](unlogged-longer-time-is-forgotten.md).

**Why it is open.** They were found too late for a fix to be tested.

**Test.** `HeavySeedsTest.noFileDeletesWithoutAnOrder`, marked.
