# A seal that proved a rollback was dropped before the home had judged it

**Found by** a model that was following other testers' leads, on real processes.

**How it showed.** After a rollback, two backends with one token each published once. The first showed a harmless seal, and the second the only seal that proved the loss. None of 24 cursors of lost events got a reset.

**Cause.** A desk kept one waiting seal for each user, and forgot a seal as soon as it had asked about it. Both rested on the holder showing it again, which a publisher that calls seldom, or exits, never does. So evidence was also lost with a question, or when the notary had first to read its disk.

**Fix.** A seal waits until it is cleared, and each question repeats it. A seal that many show waits once. A user may have 128 waiting, and users take turns.

**Rejected.** Keeping only each user's latest seal would merge them in one place. But a gateway cannot tell a forgery, and seals of two histories have no order. Rotating through all waiting seals was rejected on reading: with a full desk, the next desk would forget each verdict before the seal came round again.

**Tests.** `ThinEvidenceTest`, with two mutants, and `SealDeskTest`. Two older tests there expected a question to empty the desk. They now play the home's answers, or look at the question's first places, and keep their limits.

**Cost.** A full desk takes about 1 MiB more for each home, by arithmetic. Until seals are cleared, a process sends up to 32 of them every 800 ms.

**What is left.** A desk's seals die with its process. A seal past [the limits](../../design/seals.md#limits) is not kept. In both cases its holder still has it, and shows it with its next request.
