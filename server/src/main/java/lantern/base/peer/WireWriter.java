package lantern.base.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import lantern.base.log.Entry;
import lantern.base.log.LogId;

/** Builds a message that {@link WireReader} takes apart. */
public final class WireWriter {
  private ByteBuffer out;

  public WireWriter() {
    this(96);
  }

  public WireWriter(int expectedBytes) {
    this.out = ByteBuffer.allocate(expectedBytes);
  }

  /** Any value, in fewer bytes the smaller it is. */
  public WireWriter number(long value) {
    reserve(10);
    for (; (value & ~0x7FL) != 0; value >>>= 7) out.put((byte) (value | 0x80));
    out.put((byte) value);
    return this;
  }

  /** A value that is seldom small, such as a hash or a time. */
  public WireWriter int64(long value) {
    reserve(Long.BYTES).putLong(value);
    return this;
  }

  public WireWriter int32(int value) {
    reserve(Integer.BYTES).putInt(value);
    return this;
  }

  public WireWriter flag(boolean value) {
    return number(value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal")
  public WireWriter choice(Enum<?> value) {
    return number(value.ordinal());
  }

  public WireWriter bytes(byte[] value) {
    return bytes(value, 0, value.length);
  }

  public WireWriter bytes(byte[] source, int start, int length) {
    number(length).reserve(length).put(source, start, length);
    return this;
  }

  public WireWriter text(String value) {
    return bytes(value.getBytes(UTF_8));
  }

  public WireWriter logId(LogId logId) {
    return int64(logId.epoch().value()).number(logId.position()).int64(logId.chain());
  }

  public WireWriter entry(Entry entry) {
    reserve(entry.sizeBytes()).put(entry.bytes());
    return this;
  }

  /** Leads what is written with its length, so that a later release can add fields at its end. */
  public WireWriter nested(Runnable write) {
    int at = out.position();
    number(0);
    write.run();
    int length = out.position() - at - 1;
    int lengthBytes = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length | 1), 7);
    byte[] array = reserve(10).array();
    if (lengthBytes > 1) System.arraycopy(array, at + 1, array, at + lengthBytes, length);
    out.position(at);
    number(length);
    out.position(at + lengthBytes + length);
    return this;
  }

  /** Each item is {@link #nested}. */
  public <T> WireWriter list(Collection<T> items, Consumer<T> write) {
    return packed(items, item -> nested(() -> write.accept(item)));
  }

  /** A list whose items can never gain a field, such as numbers, entries, or what is on disk. */
  public <T> WireWriter packed(Collection<T> items, Consumer<T> write) {
    number(items.size());
    items.forEach(write);
    return this;
  }

  public int sizeBytes() {
    return out.position();
  }

  public byte[] toBytes() {
    return Arrays.copyOf(out.array(), out.position());
  }

  private ByteBuffer reserve(int bytes) {
    if (out.remaining() < bytes) {
      out = ByteBuffer.allocate(2 * out.position() + bytes + 64).put(out.flip());
    }
    return out;
  }
}
