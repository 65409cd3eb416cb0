package lantern.lab.bench.wire;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/**
 * X25519MLKEM768 and X25519 with private keys that make the client's half trivial, and that keep
 * nothing secret. A server's half takes constant time, so it does all the work that it does for a
 * browser.
 *
 * <ul>
 *   <li>The X25519 key is 1. Its public key is the base point, and the shared secret is the
 *       server's public key.
 *   <li>The ML-KEM key is zero, with a fresh seed for the server to expand. The message then stands
 *       in the ciphertext with only small noise added (FIPS 203, algorithms 14 and 17).
 * </ul>
 */
final class OpenKeyExchange {
  private static final char X25519_MLKEM768 = 0x11ec;
  private static final char X25519 = 0x001d;
  private static final int X25519_BYTES = 32;
  private static final int BASE_POINT = 9;
  private static final int KEM_VECTOR_BYTES = 1152;
  private static final int KEM_SEED_BYTES = 32;
  private static final int KEM_KEY_BYTES = KEM_VECTOR_BYTES + KEM_SEED_BYTES;
  private static final int KEM_CIPHERTEXT_BYTES = 1088;
  private static final int KEM_MESSAGE_AT = 960;
  private static final int KEM_MESSAGE_BYTES = 32;

  private final TlsCrypto crypto;
  private final byte[] kemKey = new byte[KEM_KEY_BYTES];

  OpenKeyExchange(TlsCrypto crypto) {
    this.crypto = crypto;
    var seed = ByteBuffer.wrap(kemKey, KEM_VECTOR_BYTES, KEM_SEED_BYTES);
    while (seed.hasRemaining()) seed.putLong(ThreadLocalRandom.current().nextLong());
  }

  /** The body of the hello's key_share extension, with both shares, as a browser sends them. */
  byte[] shares() {
    byte[] basePoint = new byte[X25519_BYTES];
    basePoint[0] = BASE_POINT;
    int length = 4 + KEM_KEY_BYTES + X25519_BYTES + 4 + X25519_BYTES;
    var out = ByteBuffer.allocate(2 + length).putChar((char) length);
    out.putChar(X25519_MLKEM768).putChar((char) (KEM_KEY_BYTES + X25519_BYTES));
    out.put(kemKey).put(basePoint);
    return out.putChar(X25519).putChar((char) X25519_BYTES).put(basePoint).array();
  }

  /** The shared secret, from the body of the server's key_share extension. */
  byte[] secret(ByteBuffer answer) throws IOException {
    char group = answer.getChar();
    byte[] share = new byte[answer.getChar()];
    answer.get(share);
    if (group == X25519) return share;
    if (group != X25519_MLKEM768) throw new IOException("the server chose group " + (int) group);
    crypto.sha3Of512.update(kemMessage(share));
    byte[] hash = crypto.sha3Of512.digest(crypto.sha3Of256.digest(kemKey));
    return ByteBuffer.allocate(KEM_MESSAGE_BYTES + X25519_BYTES)
        .put(hash, 0, KEM_MESSAGE_BYTES)
        .put(share, KEM_CIPHERTEXT_BYTES, X25519_BYTES)
        .array();
  }

  /** Each bit has four bits of the ciphertext, which are near 0 or near 8. */
  private static byte[] kemMessage(byte[] ciphertext) {
    byte[] message = new byte[KEM_MESSAGE_BYTES];
    for (int bit = 0; bit < Byte.SIZE * message.length; bit++) {
      int rounded = (ciphertext[KEM_MESSAGE_AT + bit / 2] >> (bit % 2 * 4)) + 4;
      message[bit / Byte.SIZE] |= (byte) ((rounded >> 3 & 1) << (bit % Byte.SIZE));
    }
    return message;
  }
}
