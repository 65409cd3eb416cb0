package lantern.base.identity;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a token can be revoked by.
 *
 * @param user from its {@code sub}
 * @param token from its {@code jti}
 * @param issuedAtSeconds its {@code iat}, or 0 if it has none
 * @param formerKeys those by which 0.6.0 knew it, if they differ
 */
public record TokenId(
    @Nullable RevocationKey user,
    @Nullable RevocationKey token,
    long issuedAtSeconds,
    List<RevocationKey> formerKeys) {
  /** No revocation can name it. */
  public static final TokenId NONE = new TokenId(null, null, 0);

  /** How far an issuer's clock may be ahead of ours, for its tokens and for its revocations. */
  public static final long MAX_AHEAD_SECONDS = 5;

  /** A key, and its place in the port's table of the keys in use. */
  private static final int KEY_BYTES = 224;

  public TokenId(
      @Nullable RevocationKey user, @Nullable RevocationKey token, long issuedAtSeconds) {
    this(user, token, issuedAtSeconds, List.of());
  }

  public boolean isRevocable() {
    return user != null || token != null;
  }

  /** If its revocation is lost, no date could void it. */
  public boolean isUndated() {
    return isRevocable() && issuedAtSeconds == 0;
  }

  public List<RevocationKey> keys() {
    var keys = new ArrayList<RevocationKey>(2);
    if (user != null) keys.add(user);
    if (token != null) keys.add(token);
    keys.addAll(formerKeys);
    return keys;
  }

  /** A revocation by that claim voids the token if its {@code before} is above this. */
  public long time(RevocationKey.Claim claim) {
    return claim == RevocationKey.Claim.SUB ? issuedAtSeconds : 0;
  }

  public int heapBytes() {
    return KEY_BYTES * ((user == null ? 0 : 1) + (token == null ? 0 : 1) + formerKeys.size());
  }
}
