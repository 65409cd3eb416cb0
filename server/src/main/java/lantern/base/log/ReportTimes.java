package lantern.base.log;

/**
 * When a region said how far it has a lane, on the clock of the replica that heard it.
 *
 * @param unsplitAtNanos the sender's last word from most of its region, in whose name it speaks
 */
public record ReportTimes(long madeAtNanos, long unsplitAtNanos) {}
