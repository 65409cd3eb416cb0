package lantern.base.log;

/**
 * What a replica must remember about a home lane, besides its entries, in order to vote.
 *
 * @param term the latest term known. Its vote in that term is spent.
 * @param incarnation names one unbroken life of this lane on this disk; 0 when a new one must be
 *     drawn
 * @param joinToken the join that confirmed this incarnation. Until then 0, {@link #SUSPECT} or
 *     {@link #SUPERSEDED}.
 */
public record HardState(long term, long incarnation, long joinToken) {
  public static final HardState NONE = new HardState(0, 0, 0);

  /**
   * The join token of a log that is known to be a copy, empty or cut short, and so may lack entries
   * that it once acknowledged. It outlasts restarts and reboots, until the replica joins again.
   */
  public static final long SUSPECT = -1;

  /**
   * The join token while a snapshot is being installed. The others committed the snapshot without
   * this replica, so they hold all that it has acknowledged, and it may lose its log with no harm.
   */
  public static final long SUPERSEDED = -2;

  public boolean isSuspect() {
    return joinToken == SUSPECT;
  }

  public boolean isSuperseded() {
    return joinToken == SUPERSEDED;
  }

  /** After a reboot: nothing proves the log current, and nothing new speaks against it. */
  public HardState unproven() {
    return new HardState(term, 0, isSuspect() || isSuperseded() ? joinToken : 0);
  }

  /** The incarnation stays, so it takes its old token again once the snapshot is on disk. */
  public HardState superseded() {
    return isSuspect() ? this : new HardState(term, incarnation, SUPERSEDED);
  }

  /** After the log's entries are lost. */
  public HardState emptied() {
    return isSuperseded() ? unproven() : suspect();
  }

  public HardState suspect() {
    return new HardState(term, 0, SUSPECT);
  }
}
