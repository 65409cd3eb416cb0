package lantern.base.revoked;

import lantern.base.topic.Epoch;

/**
 * The tokens that a set of revocations is complete for: those issued in that second or later.
 *
 * @param voidsOlder an older token may have a revocation that is lost
 */
public record TokenCoverage(long fromSecond, boolean voidsOlder) {
  /** That of a history which has copied from nobody. */
  public static TokenCoverage of(Epoch epoch) {
    return new TokenCoverage(epoch.second(), epoch.voidsOlderTokens());
  }

  /** That of both sets together. */
  public TokenCoverage plus(TokenCoverage other) {
    return new TokenCoverage(
        Math.min(fromSecond, other.fromSecond), voidsOlder && other.voidsOlder);
  }
}
