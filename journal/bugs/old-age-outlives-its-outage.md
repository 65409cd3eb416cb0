# A replica that came back alone served a revoked token

**Found by** a model that was testing a fix for [a refusal](restart-without-majority-refuses-users.md), on real processes. It was never released.

**Cause.** That fix kept the age of a replica's own home during an outage. A process that started with such an age, and dropped it before its first save, never emptied the file. The simulator has no such file. And by the fix's design, a replica that was cut off when it stopped served a token that was revoked while it was down.

**Fix.** It was taken back. Mending the file would have left the second leak.

**Test.** `RevokingTest.norDoesOneThatWasCutOffWhenItStopped`, for the second. It was written afterwards, and not run on the faulty code.

**Cost.** The refusal is back.
