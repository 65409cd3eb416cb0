# Refused boards delayed the others of their home

**Found by** a model testing the clients and the outbox. 2,000 boards with a malformed topic delayed a good one by 25 s.

**Cause.** A refusal fails its whole request, the publisher halves that down to each bad board, and the round waited for all of them. They came back every 5 s.

**Fix.** Such boards have a queue, a thread and a publisher of their own. A board goes there if it was refused, or if its name or the relay's own token shows that it will be, so even its first refusal delays no other. The token only sorts the boards: with auth off, Lantern takes them all.

A board's rest also ends by the clock now. It used to end with the next edit or full scan, which under a long snapshot could be minutes away.

**Tests.** The last three in `outbox-strangers.test.ts`.

**Cost.** 256 KiB more for each home.
