package lantern.node.net;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Seals and opens the UDP packets of one direction with AES-256-GCM. A packet is the key's id, a
 * salt, a number, the encrypted payload, and a tag. The receiver makes the key and sends it once,
 * over TCP, so no two senders ever share it.
 *
 * <p>The nonce is the number and the salt. A machine that is reverted with its memory repeats its
 * numbers, and would repeat random salts too, so the salt is a keyed digest of what is sealed.
 */
final class DatagramKey {
  static final int SECRET_BYTES = 32;
  static final int HEADER_BYTES = 2 * Long.BYTES;
  static final int OVERHEAD_BYTES = HEADER_BYTES + 16;

  /** AES-GCM is good for 2^23 packets a key (RFC 9001, 6.6), so each 2^22 numbers get their own. */
  private static final int GENERATION_SHIFT = 22;

  /** The part of an id that is left for the salt. A receiver that fills it reads no salts. */
  private static final long SALT_BITS = 0xffff_ffffL;

  /** No generation has this number. */
  private static final long SALT_LABEL = -1;

  private final long id;
  private final byte[] secret;
  private final Cipher cipher;
  private final Mac salter;
  private final ByteBuffer nonce = ByteBuffer.allocate(12);
  private long generation;
  private @Nullable SecretKey generationKey;

  DatagramKey(long id, byte[] secret) {
    this.id = id;
    this.secret = secret;
    try {
      this.cipher = Cipher.getInstance("AES/GCM/NoPadding");
      this.salter = Mac.getInstance("HmacSHA256");
      salter.init(derive(SALT_LABEL, "HmacSHA256"));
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
    return new DatagramKey(random.nextLong() & ~SALT_BITS, secret);
  }

  static long idOf(byte[] packet) {
    return ByteBuffer.wrap(packet).getLong(0) & ~SALT_BITS;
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
    int salt = (id & SALT_BITS) == 0 ? saltOf(number, payload) : 0;
    ByteBuffer.wrap(packet).putLong(id | Integer.toUnsignedLong(salt)).putLong(number);
    try {
      start(Cipher.ENCRYPT_MODE, number, salt)
          .doFinal(payload, 0, payload.length, packet, HEADER_BYTES);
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
    int salt = (int) (ByteBuffer.wrap(packet).getLong(0) ^ id);
    try {
      return start(Cipher.DECRYPT_MODE, numberOf(packet), salt)
          .doFinal(packet, HEADER_BYTES, packet.length - HEADER_BYTES);
    } catch (AEADBadTagException forged) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private int saltOf(long number, byte[] payload) {
    salter.update(nonce.putLong(0, number).array(), 0, Long.BYTES);
    return ByteBuffer.wrap(salter.doFinal(payload)).getInt();
  }

  private Cipher start(int mode, long number, int salt) throws GeneralSecurityException {
    if (generationKey == null || generation != number >>> GENERATION_SHIFT) {
      generation = number >>> GENERATION_SHIFT;
      generationKey = derive(generation, "AES");
    }
    nonce.putLong(0, number).putInt(Long.BYTES, salt);
    cipher.init(mode, generationKey, new GCMParameterSpec(128, nonce.array()));
    return cipher;
  }

  private SecretKey derive(long label, String algorithm) throws GeneralSecurityException {
    byte[] info = ByteBuffer.allocate(Long.BYTES).putLong(label).array();
    var expansion =
        HKDFParameterSpec.expandOnly(new SecretKeySpec(secret, "Generic"), info, SECRET_BYTES);
    return KDF.getInstance("HKDF-SHA256").deriveKey(algorithm, expansion);
  }
}
