# The Support page said "not sent" of events that a user got

**Found by** a model trying the operator's tools.

**How it showed.** A user got two events, her replica restarted, and she resumed elsewhere. The page said that they were not sent, and blamed her client.

**Cause.** The page took the lack of a record as proof. Records are lost in a restart, when a gateway leaves, and when newer ones need their room.

**Fix.** The answer has `forgotten_until`, which is the latest of those losses. The page says `not sent` only of a later event, with a cause on record and every process heard in full. Otherwise it says `unknown`, and why. `lantern who` prints that time, and `lantern usage` says that a restart lowers its sums.

Renaming only the case with no record at all would have passed the first test. It would still have blamed an earlier connection on another replica.

**Cost.** After any process starts, no earlier event is called `not sent`. The cause on record is still shown.

**Test.** The first two in `support-doubts.test.ts`, in Chromium, and `EndedConnectionsTest`.
