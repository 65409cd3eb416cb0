package lantern.lab.bench.wire;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Seals or opens the records of one direction of TLS 1.3, as in RFC 8446, section 5.2. */
final class RecordKeys {
  static final int HEADER_BYTES = 5;
  static final int APPLICATION_DATA = 23;

  private static final int TAG_BYTES = 16;

  /** The header, the inner type and the tag. */
  static final int OVERHEAD_BYTES = HEADER_BYTES + 1 + TAG_BYTES;

  private static final int KEY_BYTES = 16;
  private static final int NONCE_BYTES = 12;

  private final TlsCrypto crypto;

  // As numbers, since each further object is a wait for memory when a record comes.
  private final long keyHigh;
  private final long keyLow;
  private final int nonceHigh;
  private final long nonceLow;
  private long records;

  RecordKeys(TlsCrypto crypto, byte[] secret) throws GeneralSecurityException {
    this.crypto = crypto;
    var key = ByteBuffer.wrap(crypto.expand(secret, "key", new byte[0], KEY_BYTES));
    keyHigh = key.getLong();
    keyLow = key.getLong();
    var nonce = ByteBuffer.wrap(crypto.expand(secret, "iv", new byte[0], NONCE_BYTES));
    nonceHigh = nonce.getInt();
    nonceLow = nonce.getLong();
  }

  /** Checks a whole record's tag, and returns how many bytes it put in {@link TlsCrypto#plain}. */
  int open(byte[] bytes, int from, int to) throws GeneralSecurityException {
    return next(Cipher.DECRYPT_MODE, bytes, from)
        .doFinal(bytes, from + HEADER_BYTES, to - from - HEADER_BYTES, crypto.plain);
  }

  /** Puts one record into {@code out}, and returns where it ends. */
  int seal(int type, byte[] bytes, int from, int to, byte[] out, int at)
      throws GeneralSecurityException {
    int length = to - from + 1;
    var record = ByteBuffer.wrap(out).position(at).put((byte) APPLICATION_DATA);
    record.putChar((char) 0x0303).putChar((char) (length + TAG_BYTES));
    record.put(bytes, from, to - from).put((byte) type);
    int start = at + HEADER_BYTES;
    return start + next(Cipher.ENCRYPT_MODE, out, at).doFinal(out, start, length, out, start);
  }

  private Cipher next(int mode, byte[] bytes, int headerAt) throws GeneralSecurityException {
    var nonce = ByteBuffer.allocate(NONCE_BYTES).putInt(nonceHigh).putLong(nonceLow ^ records++);
    var key = ByteBuffer.allocate(KEY_BYTES).putLong(keyHigh).putLong(keyLow);
    crypto.gcm.init(
        mode,
        new SecretKeySpec(key.array(), "AES"),
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.array()));
    crypto.gcm.updateAAD(bytes, headerAt, HEADER_BYTES);
    return crypto.gcm;
  }
}
