# Renewing a good token ended subscriptions while a region caught up

**Found by** a model that was checking a record of clients' requests. Somebody else was revoked during a backlog. A viewer who renewed her token got `not_ready` for 13 s, while one who did not went on.

**Cause.** A renewal was judged as a new connection, and ended each subscription that could not have been opened just then.

**Fix.** A renewed subscription needs only a known lag, like any open one, and answers to the new token's lookups.

**Test.** `RevokingTest.aRenewalWhileANoticeIsMissingEndsNoSubscription`.

**Cost.** A revoked token can renew too, until its notice arrives. The reported lag covers that.
