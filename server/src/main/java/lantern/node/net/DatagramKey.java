package lantern.node.net;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Seals and opens the UDP packets of one direction with AES-256-GCM. A packet is the key's id, a
 * number that is also the nonce, the encrypted payload, and a tag. The receiver makes the key and
 * sends it once, over TCP, so no two senders ever share it.
 */
final class DatagramKey {
  static final int SECRET_BYTES = 32;
  static final int HEADER_BYTES = 2 * Long.BYTES;
  static final int OVERHEAD_BYTES = HEADER_BYTES + 16;

  /** AES-GCM is good for 2^23 packets a key (RFC 9001, 6.6), so each 2^22 numbers get their own. */
  private static final int GENERATION_SHIFT = 22;

  private final long id;
  private final byte[] secret;
  private final Cipher cipher;
  private final ByteBuffer nonce = ByteBuffer.allocate(12);
  private long generation;
  private @Nullable SecretKey generationKey;

  DatagramKey(long id, byte[] secret) {
    this.id = id;
    this.secret = secret;
    try {
      this.cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * @param random must be fit for keys
   */
  static DatagramKey generate(RandomGenerator random) {
    byte[] secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    return new DatagramKey(random.nextLong(), secret);
  }

  static long idOf(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(0);
  }

  static long numberOf(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(Long.BYTES);
  }

  long id() {
    return id;
  }

  byte[] secret() {
    return secret;
  }

  /**
   * @param number never used before with this key
   */
  byte[] seal(long number, byte[] payload) {
    byte[] packet = new byte[payload.length + OVERHEAD_BYTES];
    ByteBuffer.wrap(packet).putLong(id).putLong(number);
    try {
      start(Cipher.ENCRYPT_MODE, number).doFinal(payload, 0, payload.length, packet, HEADER_BYTES);
      return packet;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Null if the packet was not sealed with this key, or was altered.
   *
   * @param packet at least {@link #OVERHEAD_BYTES} long
   */
  byte @Nullable [] open(byte[] packet) {
    try {
      return start(Cipher.DECRYPT_MODE, numberOf(packet))
          .doFinal(packet, HEADER_BYTES, packet.length - HEADER_BYTES);
    } catch (AEADBadTagException forged) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private Cipher start(int mode, long number) throws GeneralSecurityException {
    if (generationKey == null || generation != number >>> GENERATION_SHIFT) {
      generation = number >>> GENERATION_SHIFT;
      byte[] label = ByteBuffer.allocate(Long.BYTES).putLong(generation).array();
      var expansion =
          HKDFParameterSpec.expandOnly(new SecretKeySpec(secret, "Generic"), label, SECRET_BYTES);
      generationKey = KDF.getInstance("HKDF-SHA256").deriveKey("AES", expansion);
    }
    cipher.init(mode, generationKey, new GCMParameterSpec(128, nonce.putLong(0, number).array()));
    return cipher;
  }
}
