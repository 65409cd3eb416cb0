# Seals that got no verdict kept all later ones from being judged

**Found by** a model that was reading `WaitingSeals`. It was never seen on real processes.

**Cause.** Each question named the same first 31 seals until they were cleared. One whose entry lies in a damaged segment is not cleared until that is mended or expires.

**Fix.** A seal goes to the back after 20 questions.

**Test.** `SealDeskTest.sealsThatGetNoVerdictKeepNoWitnessOut`.

**Cost.** A count for each seal that waits.
