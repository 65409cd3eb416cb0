# A replacement that was given up went on acknowledging

**Found by** a tester, which is a model, on real processes of 0.8.0.

**How it showed.** From 25 to 40 s after it had reached Sydney, it acknowledged 15 of 15 publishes of its own clients. All were lost.

**Cause.** No heir that had replaced nothing was named to an ordered caller in a later epoch. That was [the price of an earlier fix](abandoned-home-takes-publishes.md).

**Fix.** [A stated life](../a-stated-life.md). It never forms, since no other region's file has its number and its machines. It now acknowledges 0 of 15.

**Test.** `NewLifeTest#aReplacementThatWasGivenUpAcknowledgesNothing`, and `#norDoesItOnceOtherMachinesAreListedUnderItsNumber`.

One that is ordered with `--unconfirmed` needed [a fix of its own](unconfirmed-home-serves-on.md).
