package lantern.replication.relay.state;

import lantern.base.log.Entry;

/**
 * How fast a lane has lately grown. It goes by the lane's own clock, so a copy that is catching up
 * shows the rate at which its entries were written.
 */
public final class LaneRate {
  private static final double MEMORY_SECONDS = 0.5;

  /** What the no-op entries of an idle lane come to, with room to spare. */
  private static final long IDLE_RATE = 15L * Entry.HEADER_BYTES;

  private static final int MAX_ENTRIES_READ = 1000;

  private final LocalLane localLane;
  private long position;
  private long clockMillis;
  private double bytesPerSecond;
  private double entriesPerSecond;
  private long quarterBytes;
  private long lastQuarterBytes;
  private long earlierQuarterBytes;

  public LaneRate(LocalLane localLane) {
    this.localLane = localLane;
  }

  public long bytesPerSecond() {
    return (long) bytesPerSecond;
  }

  /** The lower of the last two quarters of a second, so that one large entry does not count. */
  public long heldBytesPerSecond() {
    return 4 * Math.min(lastQuarterBytes, earlierQuarterBytes);
  }

  public long entriesPerSecond() {
    return (long) entriesPerSecond;
  }

  public boolean isBusy() {
    return bytesPerSecond > IDLE_RATE;
  }

  public void update() {
    long newest = localLane.position();
    position = Math.clamp(position, Math.max(0, newest - MAX_ENTRIES_READ), newest);
    while (position < newest) localLane.lane().log().recent(++position).ifPresent(this::add);
  }

  private void add(Entry entry) {
    double kept = Math.exp(-Math.abs(entry.clockMillis() - clockMillis) / 1000.0 / MEMORY_SECONDS);
    if (entry.clockMillis() / 250 != clockMillis / 250) {
      earlierQuarterBytes = lastQuarterBytes;
      lastQuarterBytes = quarterBytes;
      quarterBytes = 0;
    }
    quarterBytes += entry.sizeBytes();
    clockMillis = entry.clockMillis();
    bytesPerSecond = bytesPerSecond * kept + entry.sizeBytes() / MEMORY_SECONDS;
    entriesPerSecond = entriesPerSecond * kept + 1 / MEMORY_SECONDS;
  }
}
