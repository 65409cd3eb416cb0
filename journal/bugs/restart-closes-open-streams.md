# Open event streams are closed after a restart or a restore (open)

**Found by** a model that was checking a record of clients' requests on 21a2cff3. It did not try 0.6.0.

**How it showed.** Five streams were closed with `not_ready`, though no token was revoked. A script for the gateway's case did not repeat it in 8 runs.

**Cause.** Not confirmed. [A subscription ends when its process no longer knows its lag](subscription-outlasts-its-revocation.md), which may explain it.

**Why it is open.** It was found after the code had been frozen, so no fix was tried and it has no test.
