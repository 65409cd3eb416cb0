# The port's budgets add up to more than the heap

**Partly fixed.**

**Found by** a model testing the fixes for [large tokens](large-token-oom.md) and [trailers](trailer-oom.md). With a heap of 128 MiB, viewers with valid tokens, five topics each and 3.5 kB of an unfinished message ended the replica at 10,900 sockets of 16,384.

**Cause.** Sockets and subscriptions are each priced against the whole heap, and the other budgets come on top. A socket also held 4 KiB of input uncounted.

**Fix.** A subscriber's input now counts from 512 bytes on. The finder's three mixtures then reach the limit on sockets and the replica stays up.

**What is left.** A fourth still ends it, at 15,400 sockets: 400 bytes of a message, five topics of 230 bytes that nobody shares, and `token_bytes` full. A subscription costs several times more with a topic of its own than with a shared one, so no price for each fits both. Lowering the limits would refuse ordinary viewers for whom there is room. The likely cure is one budget for sockets, subscriptions, topics and tokens, at their real sizes. It was not built.

**Tests.** `KeptBytesTest.aViewersUnfinishedMessageCountsThoughItIsSmall`, and the marked case in `held-bytes.test.ts`.

**Cost.** A subscription that waits for its answer is now counted, so a storm meets the limit on held input sooner.
