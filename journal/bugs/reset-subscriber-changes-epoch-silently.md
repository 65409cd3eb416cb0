# A subscriber that began with a reset changed epoch with no word

No release had this bug. It came with `last`, in b28b3582.

**Found by** the simulator. Seed 700045 at 3e7e0895 gave a reset with the wrong reason, and seed 910752, a little later, a repeated number.

**Cause.** A subscription from cursor `0`, or with `last`, suits any epoch until it is answered. Only `subscribed` ended that, and a `reset` did not. So when the home later lost its history, the subscriber was sent the new epoch's events from 1, with no reset.

**Wrong guesses.** Both seeds drew their homes' counts of lanes in the new way, which had no part in it. Nor had shared pages or held answers.

**Fix.** Either answer ends it.

**Test.** `DeliveryTest#butNotOneThatBeginsAfterAResetHasAnsweredIt`.
