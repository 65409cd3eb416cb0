# Tokens that list many topics ended a replica

**Found by** a model testing the client port. Viewers whose tokens each named 300 boards ran a replica out of heap at under a third of its limit on sockets.

**Cause.** A WebSocket keeps its token's patterns for as long as it lives, and nothing counted them. Looking for the same mistake turned up more: a `sub` or a single pattern of 20 kB, kept as the socket's user or project; the grant of each publish that was half sent, waiting at the door or awaiting its answer; and a closed connection, kept whole by a read that waited for the disk.

**Fix.** A WebSocket keeps only the `subscribe` patterns. What they take beyond 1 KiB comes out of a new room, `token_bytes`, shared out by user and project as sockets are. A publish's grant counts as held input or at the door, and is let go once the body is parsed. A long `sub` is replaced by its digest, and a pattern longer than any topic is dropped. A closed session lets go of its outlet, its requests and its grant.

**Test.** `KeptBytesTest.largeTokensPastTheirShareAreTurnedAwayAndOthersAreServed`, `ClosedSessionTest`, `TokensTest.longSubjectsStayApartAndAreNotKept`, and the viewers' scenes in `held-bytes.test.ts`.

**Wrong guesses.** Two designs were dropped. Counting grants as held input would send away viewers that are being served, each time that a newcomer came. Counting a large token as several sockets would refuse viewers when files, and not the heap, set the limit.

**Cost.** A quarter of the heap is the limit, at two bytes a character, and sockets that share one token each count it. So with 128 MiB about 1,000 viewers of 300 patterns fit, where 343fa51 took 4,900 and then exited.
