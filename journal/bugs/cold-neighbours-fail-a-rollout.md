# On starved hosts, a rolling restart fails a few publishes elsewhere (open)

**Found by** `scripts/operations-run`, with nine replicas on four cores.

**How it showed.** In one run, six publishes got 429 while a compiler shared those cores. In another, four from other regions got 503. Each came 3 to 5 s after a replica began to stop beside one that had only just become ready. In the second run both of its neighbours were sick in turn. That run then ended at `lantern move`, which rightly refused a starved replica.

**Cause.** Not found. The lanes go to replicas that are still compiling. The simulator gave 429s in one of three such seeds, and never a 503.

**Fix.** None. The guess for the 503s was that other regions have no tunnel for 3 s, since they leave both a sick replica and a stopping one, and a new tunnel takes 1.7 s over a round trip of 280 ms. A trace of the failing seed showed no such gap. With one steadily sick neighbour, six seeds failed no publish.

**Test.** None in CI. The scenario had two regions of three, 8 lanes, 140 ms one way, and each restarted replica under a `SlowHost` of 50 to 110 ms for 12 to 20 s. On a later commit, a search of its seeds had not failed when it was stopped after some minutes, so a mark would fail CI by chance.

**Cost.** None.
