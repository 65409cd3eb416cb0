# The hooks' guard missed a `sub` with a letter outside ASCII

**Found by** a model testing the clients.

**How it showed.** A user's id and `sub` were both `josé`. His token came after he had left, and the next user's page went `live` with it. In the other order, he was locked out.

**Cause.** The client read a token's claims as Latin-1, so that `sub` never equalled the id.

**Fix.** It reads them as UTF-8.

**Test.** "so it is in any script" in `token-owners.test.ts`.

**Cost.** None.
