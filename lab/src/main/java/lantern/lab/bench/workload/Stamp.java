package lantern.lab.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What an event says about itself, so that any process can check it and time it. It opens the
 * payload as {@code "id":"CHECKSUM-TOPIC-SERIAL-TIME"}, in hex, and the checksum covers every later
 * byte.
 *
 * @param serial counts its publisher's events for the topic, from 1
 */
public record Stamp(int topic, int serial, long scheduledMicros) {
  static final byte[] BLANK =
      "{\"id\":\"00000000-00000000-00000000-00000000000000\"".getBytes(US_ASCII);

  private static final int CHECKSUM_AT = 7;
  private static final int TOPIC_AT = 16;
  private static final int SERIAL_AT = 25;
  private static final int TIME_AT = 34;

  /** Null if the payload is not as it was sent. */
  public static @Nullable Stamp read(byte[] bytes, int from, int to) {
    if (to - from < BLANK.length) return null;
    if (!Arrays.equals(bytes, from, from + CHECKSUM_AT, BLANK, 0, CHECKSUM_AT)) return null;
    if (hex(bytes, from + CHECKSUM_AT, 8) != checksum(bytes, from, to)) return null;
    return new Stamp(
        (int) hex(bytes, from + TOPIC_AT, 8),
        (int) hex(bytes, from + SERIAL_AT, 8),
        hex(bytes, from + TIME_AT, 14));
  }

  /** Fills in a payload that starts with {@link #BLANK}. */
  void seal(byte[] payload, int length) {
    putHex(payload, TOPIC_AT, 8, topic);
    putHex(payload, SERIAL_AT, 8, serial);
    putHex(payload, TIME_AT, 14, scheduledMicros);
    putHex(payload, CHECKSUM_AT, 8, checksum(payload, 0, length));
  }

  /** Summed over a topic's events, it says which event had which number. */
  public int digest(long seq) {
    return (int) HashCommon.murmurHash3(seq << 32 | serial);
  }

  /** As random as a real publisher's would be, and the same on each retry. */
  public String key() {
    return HexFormat.of().toHexDigits(HashCommon.murmurHash3((long) topic << 32 | serial));
  }

  private static long checksum(byte[] bytes, int from, int to) {
    var crc = new CRC32C();
    crc.update(bytes, from + TOPIC_AT - 1, to - from - TOPIC_AT + 1);
    return crc.getValue();
  }

  private static long hex(byte[] bytes, int from, int digits) {
    long value = 0;
    for (int i = from; i < from + digits; i++) value = value << 4 | Character.digit(bytes[i], 16);
    return value;
  }

  private static void putHex(byte[] bytes, int from, int digits, long value) {
    for (int i = 0; i < digits; i++) {
      bytes[from + digits - 1 - i] = (byte) Character.forDigit((int) (value >>> (4 * i)) & 15, 16);
    }
  }
}
