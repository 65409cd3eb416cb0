package lantern.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import lantern.log.Entry;
import lantern.log.LogId;
import lantern.topic.Epoch;

/**
 * Takes apart what {@link WireWriter} built. Bad input throws {@link Malformed} and nothing else.
 */
public final class WireReader {
  /** The message does not follow the format. */
  public static final class Malformed extends RuntimeException {
    public Malformed(String what) {
      super(what);
    }
  }

  private final ByteBuffer in;

  public WireReader(byte[] message) {
    this.in = ByteBuffer.wrap(message);
  }

  public boolean hasMore() {
    return in.hasRemaining();
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && in.hasRemaining(); shift += 7) {
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) return value;
    }
    throw new Malformed("a number does not end");
  }

  /** A number that cannot be negative or near overflow, such as a term or a position. */
  public long count() {
    long value = number();
    if (value >>> 62 != 0) throw new Malformed("a number is out of range");
    return value;
  }

  /** A number from 0 up to, and not including, the bound. */
  public int below(int bound) {
    long value = number();
    if (value < 0 || value >= bound) throw new Malformed("a number is out of range");
    return (int) value;
  }

  public long int64() {
    if (in.remaining() < Long.BYTES) throw new Malformed("the message is cut short");
    return in.getLong();
  }

  public int int32() {
    if (in.remaining() < Integer.BYTES) throw new Malformed("the message is cut short");
    return in.getInt();
  }

  public boolean flag() {
    return below(2) == 1;
  }

  public <E extends Enum<E>> E choice(E[] values) {
    return values[below(values.length)];
  }

  public byte[] bytes() {
    byte[] value = new byte[below(in.remaining())];
    if (value.length > in.remaining()) throw new Malformed("the message is cut short");
    in.get(value);
    return value;
  }

  public String text() {
    return new String(bytes(), UTF_8);
  }

  public LogId logId() {
    return new LogId(new Epoch(int64()), count(), int64());
  }

  public Entry entry() {
    return Entry.read(in).orElseThrow(() -> new Malformed("an entry is damaged"));
  }

  /** Each item takes at least one byte. */
  public <T> List<T> list(Supplier<T> read) {
    var items = new ArrayList<T>();
    for (int left = below(in.remaining()); left > 0; left--) items.add(read.get());
    return items;
  }
}
