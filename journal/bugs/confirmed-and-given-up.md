# Two replacements were confirmed under one number

**Found by** a tester, which is a model, on real processes, before [the new fence](../a-stated-life.md) was released.

**How it showed.** A site was confirmed for life 2, was cut off, formed, and was given up. A second site was formed under the same number with no objection. The first returned, and 25 of 25 acknowledged publishes were lost. Release 0.8.0 lost none.

**Cause.** A number counted as used only once its home had been heard at work.

**Fix.** It is also used once a replica's file lists none of the machines that it heard confirmed in it. The order is then refused, with the next number.

**What is left.** A region that has restarted since has forgotten that, and a restore needs no order. The first site [then stops](two-sites-share-a-life.md).

**Test.** `NewLifeTest.orUnderOneThatOtherMachinesWereConfirmedIn`.
