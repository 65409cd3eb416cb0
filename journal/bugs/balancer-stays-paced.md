# The pace held a publisher behind a balancer to one replica's limit

**Found by** a model that was testing [the pace](burst-under-a-limit-never-ends.md), which caused it.

**How it showed.** With three replicas, a limit of 100 and a steady 150 a second, a fifth of all events failed after one burst.

**Cause.** The pace was meant to lapse after a minute. But the backlog that it had built was then refused, which began the next minute.

**Fix.** An address at which several servers' clocks have been met is not paced.

**Test.** In `publishing.ts`: "an address with several servers is not paced".

**Cost.** Such publishers keep the first bug.
