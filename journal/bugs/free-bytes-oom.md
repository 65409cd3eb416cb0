# The port's budgets add up to more than the heap

**Found by** a model testing the fixes for [large tokens](large-token-oom.md) and [trailers](trailer-oom.md). With a heap of 128 MiB, viewers with valid tokens, five topics each and 3.5 kB of an unfinished message ended the replica at 10,900 sockets of 16,384.

**Cause.** Sockets and subscriptions were each priced against the whole heap, and tokens came on top. A socket also held 4 KiB of input uncounted.

**First try.** A subscriber's input was counted from 512 bytes on. That cured three of the finder's four mixtures. The fourth had topics that nobody shared, and `token_bytes` full. Lower limits would have refused ordinary viewers for whom there was room.

**Fix.** One budget, `client_bytes`, of half the heap. Everything is charged a little over what a class histogram showed with 4,000 sockets:

| | Measured | Charged |
|---|---|---|
| A WebSocket | 2,250 bytes | 2,304, and the 512 of input that is not counted elsewhere |
| A subscription | 130 | 144 |
| A topic, once for each thread | 300 to 390 on a replica, and 100 more on a gateway | 416, and two for each character |

A topic counts against whoever first followed it, until the last has left. Sockets with no token are not charged, since they can be evicted, but the fuller the budget, the fewer may stay.

With 128 MiB, the fourth mixture now stops at 56 MB of live heap. Ordinary viewers still get all 16,384 sockets and 65,536 subscriptions.

Two more places follow the heap now: the pages that wait for gateways, which had 8 MiB for each and no total, and those who wait for an idle topic's number.

**Not done.** The budgets for bytes in passing (input, pages, unsent writes) are still apart. All of them at their limits, beside this one, would be more than the heap. A later run [showed it for input alone](small-heap-oom.md).

**Tests.** `KeptBytesTest`, and the last case of `held-bytes.test.ts`.

**Cost.** Where the heap and not the limit on files bounds the sockets, viewers who share no topics are refused sooner: with five each, at about 60% of that limit. So is the number of publishers that keep their connections. A subscription takes two more short locks.
