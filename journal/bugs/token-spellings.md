# One token could count as many users

**Found by** a model testing the client port. With `=` or `~` added to its signature, one token with no `sub` took every socket.

**Cause.** Such a user was named by a digest of the token's whole text, and the library's base64url decoder skips what it does not know.

**Fix.** The digest covers only the header and payload, which cannot change without the key. That also covers the second valid signature that every ES256 token has.

**Test.** `TokensTest.aTokenIsOneUserHoweverItsSignatureIsSpelt`.

**Wrong guesses.** Refusing odd spellings would have turned away issuers that pad, and left ES256 open.

**Cost.** None.
