package lantern.replication.fence;

/**
 * What a replica keeps about its own folder.
 *
 * @param asideTenure its tenure, if it has been told that other machines are the home. Otherwise 0.
 * @param isCopy it was opened empty, copied or marked, as a restore's folders are
 * @param isSuspect it was already suspect when this was written
 */
public record Footing(long asideTenure, boolean isCopy, boolean isSuspect) {
  public static final Footing FIRM = new Footing(0, false, false);

  Footing withAside(long tenure) {
    return new Footing(tenure, isCopy, isSuspect);
  }

  Footing withCopy(boolean copy) {
    return new Footing(asideTenure, copy, isSuspect);
  }

  Footing withSuspect(boolean suspect) {
    return new Footing(asideTenure, isCopy, suspect);
  }
}
