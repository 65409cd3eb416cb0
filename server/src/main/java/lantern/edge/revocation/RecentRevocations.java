package lantern.edge.revocation;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import lantern.base.access.RevocationKey;
import lantern.base.access.RevocationKey.Claim;

/** The newest revocations whose notices one thread has seen, and a bound on all the others. */
final class RecentRevocations {
  /** A key, and its slot in a table that has just doubled. */
  private static final int ROW_BYTES = 96;

  private final Object2LongLinkedOpenHashMap<RevocationKey> rows =
      new Object2LongLinkedOpenHashMap<>();
  private final long maxRows;
  private long lackedOfUsers;
  private long lackedOfTokens;

  RecentRevocations(long maxBytes) {
    this.maxRows = maxBytes / ROW_BYTES;
  }

  void add(Revocation revocation) {
    var key = revocation.key();
    rows.putAndMoveToLast(key, Math.max(revocation.before(), before(key)));
    if (rows.size() > maxRows) mayLack(rows.firstKey().claim(), rows.removeFirstLong());
  }

  /** 0 if it has no row. */
  long before(RevocationKey key) {
    return rows.getLong(key);
  }

  /** Says that a revocation with that {@code before} may have no row. */
  void mayLack(Claim claim, long before) {
    if (claim == Claim.SUB) lackedOfUsers = Math.max(lackedOfUsers, before);
    else lackedOfTokens = Math.max(lackedOfTokens, before);
  }

  /** Whether it has every revocation that could void a token of that time. */
  boolean isCompleteFor(Claim claim, long time) {
    return time >= (claim == Claim.SUB ? lackedOfUsers : lackedOfTokens);
  }
}
