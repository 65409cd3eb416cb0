package lantern.base.topic;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash behind the digests that stand for topics and keys. Safe on any thread. */
public final class Sha256 {
  private static final ThreadLocal<MessageDigest> HASHER =
      ThreadLocal.withInitial(Sha256::newHasher);

  private Sha256() {}

  public static ByteBuffer of(byte[] bytes) {
    return ByteBuffer.wrap(HASHER.get().digest(bytes));
  }

  private static MessageDigest newHasher() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
