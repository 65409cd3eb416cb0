package lantern.base.topic;

import java.nio.ByteBuffer;

/**
 * Stands for a topic's idempotency key. With 96 bits, a home that remembers 15 million keys and
 * takes 150,000 a second mistakes one for another about once in ten billion years.
 */
public record KeyDigest(long high, int low) {
  public static final int BYTES = Long.BYTES + Integer.BYTES;

  public static KeyDigest of(Topic topic, byte[] key) {
    var input = ByteBuffer.allocate(2 * Long.BYTES + key.length);
    input.putLong(topic.digestHigh()).putLong(topic.digestLow()).put(key);
    var digest = Sha256.of(input.array());
    return new KeyDigest(digest.getLong(), digest.getInt());
  }
}
