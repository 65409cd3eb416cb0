# A late commit hid two hung disks

**Found by** `ModestHomeTest`, after a change that redrew its seeds. Each fsync took about 900 ms, and two of three disks then hung. The 503 that is promised from 2 s on came over half a second late. Nothing was lost.

**Cause.** One disk synced an entry and then hung. The third disk completed the commit a second later. A slow commit counted as a sign of life from the time when most voters were last heard, and a replica with a hung disk is still heard.

**Fix.** The sign dates from when most voters' disks last worked. The time between commits already followed that rule.

**Test.** `ModestHomeTest#aHomeWithSuchDisksIsStillRefusedPromptlyOnceItIsLost`. It had guessed that the disks hang within 1.1 s of the order, though a simulated fsync may last 1.35 s. It now counts 2 s from the moment when they do. Without the fix, 10 of its 16 hangs in four seeds were refused late.

**Cost.** A commit of over 200 ms now dates the home's life at least 200 ms back. So a home with very slow disks is given up sooner. With two replicas left and fsyncs of 1.2 s, 2 to 79 of 400 publishes got a needless 503 in four seeds, against 4 to 38. The first version of the fix also failed a lone replica with such a disk, since evidence from just before a commit was ignored.
