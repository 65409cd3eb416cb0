# Upgrading again after going back to 0.4.0 counts as a reboot

This bug is open. It is a cost of [the marker's change time](known-1-rollback-unseen.md).

**How it shows.** The replica must join again before it votes. One at a time, that costs nothing. If most of a home do it together, publishing waits for all its replicas, or for an operator.

**Cause.** 0.4.0 writes the marker's first 32 bytes. That moves its change time and leaves the stored one, just as a backup that is written over it does.

**Not built.** The marker could hold its token twice, so that a write by 0.4.0 shows as a difference. But so would a backup that was read between the two stores, and it would then prove an old disk current. A needless wait is the lesser harm.

**Test.** `CopiesTest#alsoIfThisReleaseRanBeforeIt`, marked as a known bug.

**Later.** Processes of 0.4.0 are [refused](../feature-level.md), so nobody goes back to that release, and the marked test was deleted. A marker that 0.4.0 wrote still proves its disk: `CopiesTest#theLastReleasesMarkerStillProves`.
