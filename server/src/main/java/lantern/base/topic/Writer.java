package lantern.base.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Who a publish says that it is from, and so who a topic's owner is. It is 32 bits of the hash of a
 * name. Only tokens with the reset grant may name one, so it need not withstand a search.
 */
public record Writer(int digest) {
  /** Of a publish that names nobody, and of a topic that has no owner. */
  public static final Writer NONE = new Writer(0);

  /** Written {@code *}. A reset by it leaves its topic with no owner. */
  public static final Writer ANYONE = new Writer(1);

  public static Writer named(String name) {
    return of(name.getBytes(UTF_8));
  }

  public static Writer of(byte[] utf8) {
    if (utf8.length == 1 && utf8[0] == '*') return ANYONE;
    int digest = Sha256.of(utf8).getInt();
    return new Writer(digest == NONE.digest || digest == ANYONE.digest ? ~digest : digest);
  }

  /** The owner that this number of a {@link Topic#ownerRecord} names. */
  public static Writer recordedAs(long ownerSeq) {
    return new Writer((int) ownerSeq);
  }

  public boolean isNone() {
    return digest == NONE.digest;
  }
}
