# The last user's token passed the guard if it came after she had left

**Found by** a model attacking the fixes to the clients.

**How it showed.** Ann's first token was still being fetched when `user` became Bob. It arrived, with her id for its `sub`, and his page got her events.

**Cause.** The guard learnt a `sub` only from a token.

**Fix.** It notes each user's id as that user's `sub` when the user comes. It costs nothing. If her `sub` is not her id, nothing tells such a token from Bob's.

**Test.** "a sub that is her id is hers" in `token-owners.test.ts`.
