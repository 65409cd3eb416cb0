# A user whose token came before his id was locked out

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** The token was cleared, then set to Bob's, and `user` followed later. All of Bob's tokens were refused as the last user's.

**Cause.** A token that returns opens a new client, and each client's first `sub` was filed under its `user`, who was still Ann.

**Fix.** [The new guard](react-refreshed-token-passes-guard.md) files one `sub` for each time that a user comes, however many clients that takes.

**What is left.** If the page never saw a token of Ann's, Bob's is filed under her, and he is refused until a reload, unless his `sub` is his id. Nothing else distinguishes that from Ann's token reaching Bob.

**Test.** `react-orders.test.ts`.
