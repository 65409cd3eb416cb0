# Another region took one machine for a whole home

**Found by** a model testing lost histories. One of Lisbon's three machines was rebuilt with a config file that listed only itself, and formed a home of one. Sydney dropped its copy for that one's, and acknowledged up to 456 of 480 publishes that never reached Lisbon's majority.

**Cause.** A replica judged its own majority by its own file, and other regions believed it.

**Fix.** A home replica shows a mandate with each advert and on each publishing tunnel: how many replicas it lists, and how many vote in its log. Another region holds that against the voters in its own copy of the lane. It takes neither entries nor acknowledgements from a replica that lists too few of them, or whose voters are too few and whose [lineage](../ranking-histories.md) has parted from the copy's.

**Test.** `OtherHistoryTest`: its first three.

**Wrong guesses.** Comparing config files alone cuts a growing home off during the rolling restart. Comparing voters alone cuts off for good a region that was away while the home shrank.

**Cost.** A few bytes in each advert and beat. A home that is restored from a backup with half its voters or fewer is believed only while most of its replicas are in touch. At first it was not believed at all, which a model attacking the fix found. The lone machine itself takes its own clients' publishes [until its neighbours reach it](stray-before-it-meets-a-neighbour.md).
