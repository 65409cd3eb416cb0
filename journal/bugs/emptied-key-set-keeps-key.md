# The last key of a key set cannot be withdrawn

**Found by** a model reading the journal. An empty key set counted as an outage, so a leaked key worked for as long as no other was listed.

**Cause.** It was the cure for [an earlier bug](../tokens.md#a-key-set-with-no-usable-key), in which a key server that briefly listed nothing took every replica out of its load balancer. One answer cannot tell a fault from a wish.

**Fix.** Its length can. The keys are dropped at the 60th answer that lists no usable key, with no usable set in between. Those come every 5 s, and `lantern status` shows the trouble from the first. An error, a timeout or an answer that is no key set does not count, so an outage of any length keeps the keys. Counting answers also makes the rule safe from a clock that jumps.

**Tests.** `KeyServerTest`. Its marked case wanted the key gone at the first empty answer, which is the earlier bug. It now checks both sides of the five minutes.

**Cost.** Withdrawing the last key takes up to 6 minutes, where any other takes one. A key server that lists nothing for five by mistake makes the cluster unready, until 5 s after it is mended.
