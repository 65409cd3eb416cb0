# The demo board stayed "refused"

**Found by** a model trying the operator's tools.

**How it showed.** After "revoke this user" failed, that side said "refused" even once it worked again.

**Cause.** A failed revoke was stored as a refusal of the board, and nothing cleared a refusal.

**Fix.** A failed revoke shows for 6 s, and leaves the user signed in. A refusal of the board ends when the board is `live`.

**Cost.** None.

**Test.** `console-faults.test.ts`, in Chromium.
