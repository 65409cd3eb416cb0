package lantern.log;

/**
 * What a replica must remember about a home lane, besides its entries, in order to vote.
 *
 * @param term the latest term known. Its vote in that term is spent.
 * @param boot names one unbroken life of this lane on this disk; 0 when a new one must be drawn
 * @param ticket the join that confirmed this boot. Until then 0, or {@link #SUSPECT}.
 */
public record Ballot(long term, long boot, long ticket) {
  public static final Ballot NONE = new Ballot(0, 0, 0);

  /**
   * The ticket of a log that is known to be a copy, empty or cut short, and so may lack entries
   * that it once acknowledged. It outlasts restarts and reboots, until the replica joins again.
   */
  public static final long SUSPECT = -1;

  public boolean isSuspect() {
    return ticket == SUSPECT;
  }

  /** After a reboot: nothing proves the log current, and nothing new speaks against it. */
  public Ballot unproven() {
    return new Ballot(term, 0, isSuspect() ? SUSPECT : 0);
  }

  public Ballot suspect() {
    return new Ballot(term, 0, SUSPECT);
  }
}
