# An order was hidden by another that had reached other replicas

**Found by** a model that was testing other testers' leads, on real processes.

**How it showed.** Two orders reached two sets of replicas that did not hear each other. Each side counted one order, so the side that had the earlier one never carried out the later.

**Cause.** Orders were told apart only by one count for the whole cluster.

**Fix.** An order stamps each setting that it changes with the operator's clock, or with one more than its last stamp. Each setting is merged by itself, so two orders about different homes both hold. [What is in force](../../design/settings.md) has the rules.

**What remains.** Of two orders about one setting that reached no replica in common, the earlier wins if its operator's clock was further ahead than the time between them. Neither command exits with 0 then.

**Test.** `OrderedListsTest.ofTwoOrdersThatKnewNothingOfEachOtherTheLaterHolds`.

**Cost.** A comment line in `in-force.yaml` for each stamp.
