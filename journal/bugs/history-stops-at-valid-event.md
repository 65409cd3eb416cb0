# `lantern history` stopped at a valid event

**Found by** a model that was testing the libraries and commands. The command printed the events before one with half an emoji in a member's name, and exited with 1.

**Cause.** Jackson walked each event to find its end. Its limits on length had been lifted, which is the wrong guess that [`tail`'s bug](tail-stuck-on-valid-event.md) records.

**Fix.** `HistoryPage` reads the answer with `JsonReader`, the reader that accepted the data. It takes each event member by member, since the data alone may use all 500 levels of nesting.

**Test.** `ClientCommandsTest.historyPrintsWhateverAReplicaAccepts`.

**Cost.** None known.
