package lantern.base.cluster;

/**
 * Checks that always run. A broken invariant stops the replica, so never use one on outside input.
 */
public final class Invariants {
  private Invariants() {}

  public static void check(boolean holds, String invariant) {
    if (!holds) throw new AssertionError("broken invariant: " + invariant);
  }
}
