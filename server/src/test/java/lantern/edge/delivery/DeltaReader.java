package lantern.edge.delivery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Optional;

/** Applies a delta as a client does, from the format's description alone. */
public final class DeltaReader {
  private static final String DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz~";

  private final String delta;
  private int at;

  private DeltaReader(byte[] json) {
    var text = new StringBuilder();
    for (int i = 1; i < json.length - 1; i++) {
      boolean isEscape = json[i] == '\\';
      if (isEscape) i++;
      text.append(isEscape && json[i] == 'n' ? '\n' : (char) (json[i] & 0xff));
    }
    this.delta = text.toString();
  }

  /** Empty if the delta does not fit the base, or fails its own checks. */
  public static Optional<byte[]> apply(byte[] base, byte[] json) {
    try {
      return new DeltaReader(json).applyTo(new String(base, ISO_8859_1));
    } catch (StringIndexOutOfBoundsException outside) {
      return Optional.empty();
    }
  }

  private Optional<byte[]> applyTo(String base) {
    long size = number();
    if (delta.charAt(at++) != '\n') return Optional.empty();
    var out = new StringBuilder();
    while (true) {
      long count = number();
      char command = delta.charAt(at++);
      if (command == '@') {
        int from = (int) number();
        if (delta.charAt(at++) != ',') return Optional.empty();
        out.append(base.substring(from, from + (int) count));
      } else if (command == ':') {
        out.append(delta.substring(at, at + (int) count));
        at += (int) count;
      } else {
        boolean isWhole = command == ';' && at == delta.length() && out.length() == size;
        return Optional.of(out.toString().getBytes(ISO_8859_1))
            .filter(it -> isWhole && checksum(it) == count);
      }
    }
  }

  private long number() {
    long number = 0;
    for (int digit; (digit = DIGITS.indexOf(delta.charAt(at))) >= 0; at++)
      number = number * 64 + digit;
    return number;
  }

  private static long checksum(byte[] bytes) {
    long sum = 0;
    for (int i = 0; i < bytes.length; i++) sum += (bytes[i] & 0xffL) << (8 * (3 - i % 4));
    return sum % (1L << 32);
  }
}
