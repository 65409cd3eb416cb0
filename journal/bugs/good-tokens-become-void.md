# Removing the oldest region voided tokens that nobody had revoked

**Found by** a model that was looking for more of the same mistakes. It added a region and removed the first, and a backend's long-lived token got 401.

**Cause.** A token was void if it was older than every home's epoch.

**Fix.** A home that [has copied another's revocations](new-home-lacks-revocations.md) takes over its date too.

**Tests.** `NewerHomesTest` and `CopiedRevocationsTest`.

**Cost.** None beyond the copying.

**What is left.** Copying the folder of a cluster's only replica still voids older tokens. The copy has the same bytes as a backup that is put back after further revocations, and that must void them. Only the operator knows which it is.
