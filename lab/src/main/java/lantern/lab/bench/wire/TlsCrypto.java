package lantern.lab.bench.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The JDK's primitives for TLS_AES_128_GCM_SHA256, and the key derivation of RFC 8446, section 7.1.
 * All the connections of one thread share one, so it stays in the processor's cache.
 */
public final class TlsCrypto {
  static final int HASH_BYTES = 32;
  static final int RECORD_MAX_BYTES = 1 << 14;

  final Cipher gcm;
  final MessageDigest sha3Of256;
  final MessageDigest sha3Of512;

  /** The record that was opened last. */
  final byte[] plain = new byte[RECORD_MAX_BYTES + 256];

  private final Mac hmac;
  private final byte[] hashOfNothing;

  public TlsCrypto() {
    try {
      gcm = Cipher.getInstance("AES/GCM/NoPadding");
      sha3Of256 = MessageDigest.getInstance("SHA3-256");
      sha3Of512 = MessageDigest.getInstance("SHA3-512");
      hmac = Mac.getInstance("HmacSHA256");
      hashOfNothing = MessageDigest.getInstance("SHA-256").digest();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks a cipher of TLS 1.3", e);
    }
  }

  byte[] hmac(byte[] key, byte[] text) throws GeneralSecurityException {
    hmac.init(new SecretKeySpec(key, "HmacSHA256"));
    return hmac.doFinal(text);
  }

  /** The secret of the schedule's next stage. */
  byte[] advance(byte[] secret, byte[] input) throws GeneralSecurityException {
    return hmac(expand(secret, "derived", hashOfNothing, HASH_BYTES), input);
  }

  /** HKDF-Expand-Label, for at most one hash's length. */
  byte[] expand(byte[] secret, String label, byte[] context, int length)
      throws GeneralSecurityException {
    byte[] name = ("tls13 " + label).getBytes(US_ASCII);
    var info = ByteBuffer.allocate(5 + name.length + context.length);
    info.putChar((char) length).put((byte) name.length).put(name);
    info.put((byte) context.length).put(context).put((byte) 1);
    return Arrays.copyOf(hmac(secret, info.array()), length);
  }
}
