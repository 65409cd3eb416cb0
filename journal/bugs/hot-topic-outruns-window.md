# One busy topic left a far region ever further behind

**Found by** a model that recorded clients' requests under network faults.

**How it showed.** With no fault, a topic of 7 MB/s left Sydney 14 s behind after 40 s.

**Cause.** A lane carries at most one window in a round trip, and the window was 2 to 8 MiB whatever the lane's rate and the link's length.

**Fix.** The window is at least what the lane grows by in three round trips. The excess is borrowed from a reserve that the replica's lanes share.

**Cost.** The reserve is 64 MiB, or an eighth of a smaller heap, and is filled only behind a hole or a slow disk. Lanes that together need more still fall behind: at 400 ms that is over 160 MB/s, or 40 with a heap of 128 MiB, by the sum and not by measurement.

**Test.** `AwkwardLinkTest#oneBusyTopicCrossesALongLinkAsFastAsItIsWritten`.
