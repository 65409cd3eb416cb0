# One missing revocation held back every user

**Found by** a model that was listing what the manual admits.

**Cause.** A process that was over 3 s behind a home could only ask how many notices it lacked. If it lacked one, it could not tell whose, and gave every revocable token `not_ready`.

**Fix.** It fetches the missing rows of the home's [register](../../design/revoking.md#the-register). That also ends the revoked user's subscriptions before the backlog has cleared.

**Options.** Asking the home about each token would send a storm of reconnections across a link that is already short of room.

**Tests.** `RevokingTest`.

**Cost.** An answer has up to 64 rows, about 1.6 kB. Each thread fetches at most 128 a second, so a longer burst of revocations still holds others back until it has been fetched. It needs feature level 3.
