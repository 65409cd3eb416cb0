package lantern.base.access;

/** What a token turned out to be. */
public sealed interface Verdict {
  /**
   * @param user the token's {@code sub}, or a digest of the token if it has none
   */
  record Accepted(Grant grant, String user) implements Verdict {
    /** The user of the tokens that have this {@code sub}. A long one is replaced by its digest. */
    public static String userOf(String sub) {
      return TokenClaims.userNamed(sub);
    }
  }

  /**
   * @param cause what is wrong and what to do. It quotes neither the token nor a setting's value,
   *     and fits in the 123 bytes of a WebSocket's close frame.
   */
  record Refused(String cause) implements Verdict {}

  /** With auth off, everyone is this one user. */
  Accepted ANYONE = new Accepted(Grant.EVERYTHING, "anonymous");

  Refused NO_TOKEN = new Refused("no token was sent; send one as Authorization: Bearer");
  Refused EXPIRED = new Refused("the token has expired; get another");

  /** It says nothing of the token. */
  Refused NO_KEYS = new Refused("the replica has no keys from auth.jwks_url yet; retry");
}
