# A rebuilt home started with a list that was only pending

**Found by** a model that was reading the rules for residency, and shown in the simulator.

**How it showed.** A home lost every disk while a wider list was pending. The other regions had restarted, and kept no copy of its log. It committed the wider list as its first settings, and they followed.

**Cause.** What a replica had heard of a log that it does not keep was only in memory.

**Fix.** [Records recall whom each log barred](restored-home-reopens-a-list.md), and a home on empty folders bars those regions too. If it hears no record in time, the other regions go on barring them until an order.

**Tests.** `LoggedSettingsTest.aRebuiltHomeWidensNothingThoughNobodyRecallsItsLog` and `norDoesOneThatNobodyAnswers`, each with a mutant.

**Cost.** In the second case the log has nothing to commit, so only records hold the order. A replica that is restored from before it shows the widening as pending again.
