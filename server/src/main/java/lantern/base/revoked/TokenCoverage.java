package lantern.base.revoked;

import java.util.Optional;
import lantern.base.topic.Epoch;

/**
 * The tokens that a set of revocations is complete for: those issued in that second or later.
 *
 * @param voidsOlder an older token may have a revocation that is lost
 */
public record TokenCoverage(long fromSecond, boolean voidsOlder) {
  /** Later than any epoch's date. */
  private static final long END_SECOND = 1L << 34;

  /** That of a history which has copied from nobody. */
  public static TokenCoverage of(Epoch epoch) {
    return new TokenCoverage(epoch.second(), epoch.voidsOlderTokens());
  }

  /** Empty for a head that was never raised. */
  public static Optional<TokenCoverage> inHead(long head) {
    if (head == 0) return Optional.empty();
    return Optional.of(new TokenCoverage(END_SECOND - head / 2, head % 2 == 0));
  }

  /** A disk format, in which a wider coverage is a higher number. */
  public long asHead() {
    return 2 * (END_SECOND - fromSecond) + (voidsOlder ? 0 : 1);
  }

  /** That of both sets together. */
  public TokenCoverage plus(TokenCoverage other) {
    return new TokenCoverage(
        Math.min(fromSecond, other.fromSecond), voidsOlder && other.voidsOlder);
  }
}
