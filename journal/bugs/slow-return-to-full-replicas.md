# A page waits longer after each full replica, though it has others to try

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A page with a list of addresses waits longer after each dead or full replica, though it has others left to try. If most are dead or full, some pages stay away for half a minute or more.

**Fix.** The wait grows only after each address has had a try, up to 16. [The journal](../turning-a-crowd-away.md#the-clients) has the cost.

**Test.** `full-replicas.test.ts`.
