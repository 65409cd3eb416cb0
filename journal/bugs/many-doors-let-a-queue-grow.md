# A flood through many replicas lets a queue grow (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** While a flood comes through tens of replicas, stored publishes take ever longer. In a model of 40 they took 2.8 s after a minute, and 4.3 s in the third.

**Why it is open.** Fixes to [the window](window-holds-itself-down.md) did not end it. None has been aimed at it.

**Test.** Marked, in `SlowWindowTest`.
