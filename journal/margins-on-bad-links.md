# Margins on bad links

Three scenarios passed narrowly, and failed whenever a change redrew their worlds. Each showed something that the system could do better. All figures are simulated.

## A thin link

[A flow that is shut out](a-flow-that-is-shut-out.md) now keeps an eighth of its demand. Over 15 seeds the lag's median is 17.1 s and its worst 18.2, against limits of 18 and 19.5. They were 17.9 and 19.0.

## A shared egress

A returning region's ceiling doubled each second, even where the plan left its sender's egress a tenth to spare. Every slow seed that was traced overflowed in seconds 1 to 4. The ceiling now grows by no more than the egress's capacity over its feeds, which the plan reports.

| The other regions' worst lag, ms | Before | After |
|---|---|---|
| An egress of 2.5 feeds, six seeds | 426, 472, 529, 744, 1,012, 1,215 | 452, 464, 465, 465, 539, 596 |
| An egress of 2 feeds | 647, 772, 1,436, 1,580 | 705, 848, 1,045, 1,150, 1,213, 1,352 |

The limit is 1,250. So `known-catch-up-holds-back` remains. The returning region was level within 15 s in every seed of the first row, as before.

## The first losses of a lossy link

Until a receiver has seen two losses, groups were of 32 datagrams, and the second parity block was the first thing that the budget cut. One seed lost three in such a group, and waited 0.8 s.

| Of 15 seeds at 0.5% loss | Over 600 ms |
|---|---|
| As it was | 3 |
| Groups of 20, and one loss makes a link lossy | 2. The same seed then lost two in a group with one block |
| And a full group always gets both blocks | 1 |

Groups of 20 with both blocks were kept. The quicker verdict was not, since it would waive the budget on links that hardly lose anything, so the last row is not exactly what ships. The samples are small, and `routing-misses-its-aims` remains.
