package lantern.base.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import lantern.base.topic.Epoch;

/**
 * One checksummed record of a lane. Its leader encodes it once, and the same bytes are then stored
 * and sent everywhere. Positions count from 1.
 */
public final class Entry {
  /** What the body holds. The order is part of the format. */
  public enum Kind {
    /** Nothing: it lets positions and the lane's clock advance when nobody publishes. */
    NO_OP,
    /** Events. */
    BATCH,
    /** The lane's voters. */
    CONFIGURATION
  }

  /**
   * What the leader knew when it wrote an entry.
   *
   * @param clockMillis the lane's elapsed time. It never runs faster than real time.
   * @param reachedThrough every counted region had the lane through this position
   * @param expiredThrough events through this position have expired
   */
  public record Stamp(
      Epoch epoch,
      long term,
      long clockMillis,
      long committedThrough,
      long reachedThrough,
      long expiredThrough) {}

  public static final int HEADER_BYTES = 77;
  public static final int MAX_BYTES = 8 << 20;

  private static final int CHECKSUM = 4;
  private static final int POSITION = 8;
  private static final int PREVIOUS_CHAIN = 16;
  private static final int STAMP = 24;
  private static final int EVENT_COUNT = 72;
  private static final int KIND = 76;
  private static final Kind[] KINDS = Kind.values();

  /** Stands before position 1. */
  public static final Entry NONE = new Entry(new byte[HEADER_BYTES]);

  private final byte[] bytes;
  private final ByteBuffer fields;

  private Entry(byte[] bytes) {
    this.bytes = bytes;
    this.fields = ByteBuffer.wrap(bytes);
  }

  /** The entry that follows this one. */
  public Entry next(Kind kind, Stamp stamp, int eventCount, byte[] body) {
    var out = ByteBuffer.allocate(HEADER_BYTES + body.length);
    out.putInt(out.capacity()).putInt(0).putLong(position() + 1).putLong(chain());
    out.putLong(stamp.epoch.value()).putLong(stamp.term).putLong(stamp.clockMillis);
    out.putLong(stamp.committedThrough).putLong(stamp.reachedThrough).putLong(stamp.expiredThrough);
    out.putInt(eventCount).put((byte) kind.ordinal()).put(body);
    return new Entry(out.putInt(CHECKSUM, checksum(out.array())).array());
  }

  /**
   * Takes the entry at the buffer's position; its first four bytes are its whole length. Empty,
   * with the buffer unmoved, if it is cut short or damaged.
   */
  public static Optional<Entry> read(ByteBuffer in) {
    int length = in.remaining() < HEADER_BYTES ? 0 : in.getInt(in.position());
    if (length < HEADER_BYTES || length > Math.min(MAX_BYTES, in.remaining())) {
      return Optional.empty();
    }
    var entry = new Entry(new byte[length]);
    in.get(in.position(), entry.bytes);
    if (entry.fields.getInt(CHECKSUM) != checksum(entry.bytes)) return Optional.empty();
    in.position(in.position() + length);
    return Optional.of(entry);
  }

  /** The encoded entry, whose body starts at {@link #HEADER_BYTES}. Never modify it. */
  public byte[] bytes() {
    return bytes;
  }

  public byte[] body() {
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  public int sizeBytes() {
    return bytes.length;
  }

  /** Throws {@link NewerFormat} if this release lacks it. */
  public Kind kind() {
    int kind = Byte.toUnsignedInt(bytes[KIND]);
    if (kind >= KINDS.length) throw new NewerFormat(position(), "the kind " + kind);
    return KINDS[kind];
  }

  public long position() {
    return fields.getLong(POSITION);
  }

  public Epoch epoch() {
    return new Epoch(fields.getLong(STAMP));
  }

  public long term() {
    return fields.getLong(STAMP + 8);
  }

  public long clockMillis() {
    return fields.getLong(STAMP + 16);
  }

  public long committedThrough() {
    return fields.getLong(STAMP + 24);
  }

  public long reachedThrough() {
    return fields.getLong(STAMP + 32);
  }

  public long expiredThrough() {
    return fields.getLong(STAMP + 40);
  }

  public int eventCount() {
    return fields.getInt(EVENT_COUNT);
  }

  /** Reads it from an entry's first bytes. Zero if there are too few. */
  public static int eventCountOf(byte[] start) {
    return start.length < HEADER_BYTES ? 0 : ByteBuffer.wrap(start).getInt(EVENT_COUNT);
  }

  /** A hash of the lane from its first entry through this one. */
  public long chain() {
    long content = fields.getLong(0) ^ Long.rotateLeft(term(), 40) ^ fields.getLong(STAMP);
    return Long.rotateLeft((previousChain() + content) * 0x9E3779B97F4A7C15L, 29);
  }

  public long previousChain() {
    return fields.getLong(PREVIOUS_CHAIN);
  }

  public boolean follows(Entry previous) {
    return position() == previous.position() + 1 && previousChain() == previous.chain();
  }

  public LogId logId() {
    return new LogId(epoch(), position(), chain());
  }

  @Override
  public String toString() {
    return kind() + " " + position() + " of term " + term();
  }

  private static int checksum(byte[] bytes) {
    return Checksum.of(bytes, POSITION, bytes.length - POSITION);
  }
}
