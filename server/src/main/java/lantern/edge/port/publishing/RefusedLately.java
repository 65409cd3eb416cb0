package lantern.edge.port.publishing;

/**
 * Knows a retry by the {@link lantern.edge.port.protocol.Opening#identity} of a request that one
 * thread has refused. A newer refusal may take an older one's place, whose retry then passes for a
 * first attempt.
 */
final class RefusedLately {
  /** 1 MiB, which is a few seconds of all that a thread can refuse. */
  private static final int PLACES_LOG = 18;

  private int[] hashes = {};

  void add(long identity) {
    if (identity == 0) return;
    if (hashes.length == 0) hashes = new int[1 << PLACES_LOG];
    hashes[place(identity)] = Long.hashCode(identity);
  }

  boolean contains(long identity) {
    return identity != 0 && hashes.length > 0 && hashes[place(identity)] == Long.hashCode(identity);
  }

  private static int place(long identity) {
    return (int) (identity >>> (Long.SIZE - PLACES_LOG));
  }
}
