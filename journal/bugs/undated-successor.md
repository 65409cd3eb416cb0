# An undated epoch counted as earlier even when it was the later

**Found by** a model attacking [dated epochs](../dated-epochs.md).

**How it showed.** A home was rebuilt under 0.4.0 after it had had a dated epoch, and then went back to an unmarked snapshot. Another region's word was dismissed, and 24 of 24 cursors were given out twice.

**Cause.** An epoch with no date was taken to be older than any with one.

**Fix.** It has no order.

**Cost.** Where the dead epoch is from 0.4.0, [a reboot after a rebuild](reboot-after-rebuild-resets-again.md) resets viewers once more, and [a gateway](gateway-stays-in-dead-epoch.md) waits for the home.

**Test.** `EpochTest`, whose assertion on that order is now the opposite.
