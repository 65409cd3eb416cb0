package lantern.replication.fence;

/**
 * What a replica keeps about its own folder.
 *
 * @param asideTenure its tenure, if it has been told that other machines are the home. Otherwise 0.
 * @param isCopy it was opened empty, copied or marked, as a restore's folders are
 */
public record Footing(long asideTenure, boolean isCopy) {
  public static final Footing FIRM = new Footing(0, false);
}
