package lantern.base.identity;

import org.jspecify.annotations.Nullable;

/**
 * What a token can be revoked by.
 *
 * @param user from its {@code sub}
 * @param token from its {@code jti}
 * @param issuedAtSeconds its {@code iat}, or 0 if it has none
 */
public record TokenId(
    @Nullable RevocationKey user, @Nullable RevocationKey token, long issuedAtSeconds) {
  /** No revocation can name it. */
  public static final TokenId NONE = new TokenId(null, null, 0);

  /** How far an issuer's clock may be ahead of ours, for its tokens and for its revocations. */
  public static final long MAX_AHEAD_SECONDS = 5;

  /** A key, and its place in the port's table of the keys in use. */
  private static final int KEY_BYTES = 224;

  public boolean isRevocable() {
    return user != null || token != null;
  }

  public @Nullable RevocationKey key(RevocationKey.Claim claim) {
    return claim == RevocationKey.Claim.SUB ? user : token;
  }

  /** A revocation by that claim voids the token if its {@code before} is above this. */
  public long time(RevocationKey.Claim claim) {
    return claim == RevocationKey.Claim.SUB ? issuedAtSeconds : 0;
  }

  public int heapBytes() {
    return (user == null ? 0 : KEY_BYTES) + (token == null ? 0 : KEY_BYTES);
  }
}
