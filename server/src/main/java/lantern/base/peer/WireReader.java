package lantern.base.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.topic.Epoch;

/**
 * Takes apart what {@link WireWriter} built. Bad input throws {@link Malformed} and nothing else.
 *
 * <p>A newer peer may send more than this release knows. Fields that are left unread at the end of
 * a message or of a list's item are skipped. So is a whole message whose {@link #kind} or {@link
 * #choice} is unknown. A reader of a field that was added later asks {@link #hasMore} first.
 */
public final class WireReader {
  /** The message does not follow the format. */
  public static sealed class Malformed extends RuntimeException {
    public Malformed(String what) {
      super(what);
    }
  }

  /** Ends the reading of one message, which {@link #readOrSkip} then skips. */
  private static final class Unknown extends Malformed {
    Unknown() {
      super("a message is of an unknown kind");
    }
  }

  private final ByteBuffer in;

  public WireReader(byte[] message) {
    this(ByteBuffer.wrap(message));
  }

  /** Nothing that is read from it keeps a hold on the buffer. */
  WireReader(ByteBuffer message) {
    this.in = message;
  }

  /**
   * Hands the rest to a handler as one message, which it must decode before it acts on it. One of
   * an unknown kind is skipped.
   */
  public void readOrSkip(Consumer<WireReader> handler) {
    try {
      handler.accept(this);
    } catch (Unknown _) {
      in.position(in.limit());
    }
  }

  /** Like {@link #readOrSkip}, for each of the {@link WireWriter#nested} messages that are left. */
  public void forEachMessage(Consumer<WireReader> handler) {
    while (hasMore()) {
      int outerLimit = enter();
      readOrSkip(handler);
      leave(outerLimit);
    }
  }

  /** Whether the message, or the nested record that is being read, has another field. */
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

  /** A message's tag, of which this release knows so many. Any other skips the message. */
  public int kind(int known) {
    long value = count();
    if (value >= known) throw new Unknown();
    return (int) value;
  }

  /** A value that this release does not know skips the message. */
  public <E extends Enum<E>> E choice(E[] values) {
    return values[kind(values.length)];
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

  /** Reads what {@link WireWriter#nested} wrote, and skips any fields that are left of it. */
  public <T> T nested(Supplier<T> read) {
    int outerLimit = enter();
    try {
      return read.get();
    } finally {
      leave(outerLimit);
    }
  }

  public <T> List<T> list(Supplier<T> read) {
    return packed(() -> nested(read));
  }

  /** Reads what {@link WireWriter#packed} wrote. Each item takes at least one byte. */
  public <T> List<T> packed(Supplier<T> read) {
    var items = new ArrayList<T>();
    for (int left = below(in.remaining()); left > 0; left--) items.add(read.get());
    return items;
  }

  private int enter() {
    long length = count();
    if (length > in.remaining()) throw new Malformed("the message is cut short");
    int outerLimit = in.limit();
    in.limit(in.position() + (int) length);
    return outerLimit;
  }

  private void leave(int outerLimit) {
    in.position(in.limit()).limit(outerLimit);
  }
}
