# Refused boards delay the others of their home (open)

**Found by** a model testing the clients and the outbox. 2,000 boards with a malformed topic delayed a good one by 25 s.

**Cause.** A refusal fails its whole request, the publisher halves that down to each bad board, and the round waits for all of them. They come back every 5 s.

**What a fix needs.** A second loop for boards that were refused would spare the others all but the first time. For that too, the home would have to refuse topics one by one. Neither was built.

**Test.** `outbox-known-bugs.test.ts`, marked as expected to fail.
