package lantern.edge.revocation;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import lantern.base.identity.RevocationKey;
import lantern.base.identity.RevocationKey.Claim;
import lantern.base.revoked.Revocation;

/** The newest revocations whose notices one thread has seen, and a bound on all the others. */
final class RecentRevocations {
  /** A key, its time, and its entry in a table that has just doubled. */
  private static final int ROW_BYTES = 112;

  private final SequencedMap<RevocationKey, Long> rows = new LinkedHashMap<>();
  private final long maxRows;
  private long lackedOfUsers;
  private long lackedOfTokens;
  private boolean hasOverflowed;
  private long added;

  RecentRevocations(long maxBytes) {
    this.maxRows = maxBytes / ROW_BYTES;
  }

  void add(Revocation revocation) {
    added++;
    var key = revocation.key();
    rows.putLast(key, Math.max(revocation.before(), before(key)));
    if (rows.size() <= maxRows) return;
    hasOverflowed = true;
    var oldest = rows.pollFirstEntry();
    mayLack(oldest.getKey().claim(), oldest.getValue());
  }

  boolean hasOverflowed() {
    return hasOverflowed;
  }

  /** How many have ever been added. */
  long added() {
    return added;
  }

  /** Whether it surely still has each row that came after so many had been added. */
  boolean hasAllAfter(long count) {
    return !hasOverflowed || added - count <= maxRows;
  }

  /** 0 if it has no row. */
  long before(RevocationKey key) {
    return rows.getOrDefault(key, 0L);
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
