# Mended replicas went on yielding to one that was now choked

**Found by** a model testing the fix of [two-choked-pullers](two-choked-pullers.md).

**How it showed.** Two of a region's three replicas received too little, left their lanes to the third, and were mended. Then the third alone was choked. It kept all 8 lanes, and on real processes the whole region was 120 s behind after 130 s. No event was lost.

**Cause.** A replica that yields says `UNFED` for 10 minutes. So the third found no fit neighbour and dropped its finding. It stayed fit, and the others went on yielding to it.

**Fix.** For its first 2 s, a finding also yields to a neighbour that is `UNFED` and has a source. Then none is fit, and the rule that drops a finding after 5 s of that drops the older ones first. No message changed. On real processes the lanes had moved 10 s after the second choke, and the region was live 10 s later.

**Cost.** If every replica is thin, they now take turns, and lanes move every few seconds. Before, the last one kept them all. In the simulator, with three replicas and a feed of 600 kB/s, the lag after 70 s was:

| Each receives, kB/s | Before, s | Now, s |
|---|---|---|
| 100 | 64 | 54 |
| 300 | 43 | 15 |
| 400 | 33 | 4 |

An even share would have carried the last two. They never settled on it until [a later fix](thin-replicas-take-turns.md).

**Test.** `ThinHostTest#orThroughThoseThatReceivedTooLittleBefore`, also in a region of two, and with one replica that stays thin.
