package lantern.base.batch;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import lantern.base.log.Checksum;
import lantern.base.log.Entry;
import lantern.base.log.NewerFormat;
import lantern.base.topic.Keep;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.TopicEvent;

/**
 * A batch entry, parsed. Numbers are unsigned LEB128.
 *
 * <pre>
 * body       = version:1 [time] dictionary series*
 * time       = 0 (none) | millis crc32c:4
 * dictionary = 0 (none) | 1 blob (carried here) | 1 + the position of the entry that carried it
 * series     = topicDigest:16 firstSeq count [keep] [label] blob{count}
 * keep       = 0 (none) | seconds + 2^22 * the project's tag
 * blob       = (4 * length + 2 * isCompressed + hasKey) [keyDigest:12] bytes:length
 * </pre>
 *
 * A reset is a series of one blob with no bytes. Version 1 had none, and is otherwise the same.
 *
 * <p>From version 3 there is {@code time}, which is the leader's wall clock. Only version 8 has a
 * {@link Label}, on series of one event. Versions 3 and 8 have {@code keep}. Keeping applies to the
 * series' last event, which is then uncompressed, so that it can be read even where the dictionary
 * is gone.
 */
public final class Batch {
  /**
   * The newest, for a batch with a label. It needs feature level 4. There are no versions 5 to 7,
   * so that no flipped bit turns this or version 4 into another: see {@link BatchTime}.
   */
  static final byte VERSION = 8;

  static final byte TIMED_VERSION = 4;

  /** For a batch with a kept value. It costs each series a byte. */
  static final byte KEEPING_VERSION = 3;

  /** For a batch with nothing that needs a later one. Release 0.5.0 reads it. */
  static final byte PLAIN_VERSION = 2;

  static final int NO_DICTIONARY = 0;
  static final int CARRIES_DICTIONARY = 1;
  static final int HAS_KEY = 1;
  static final int IS_COMPRESSED = 2;
  static final int FLAG_BITS = 2;
  static final long KEEP_TAG_UNIT = 1 << 22;

  static final int MAX_DATA_BYTES = TopicEvent.MAX_DATA_BYTES;
  static final int MAX_DICTIONARY_DISTANCE = 1 << 19;

  /** A longer series of events is split, so that a reader can take a little of it at a time. */
  private static final int SPLIT_GROUP_BYTES = 4 << 10;

  public static final int MAX_GROUP_BYTES = SPLIT_GROUP_BYTES + MAX_DATA_BYTES + 32;

  private static final long MAX_SEQ = 1L << 62;

  /** One topic's consecutive events, and where their blobs lie in the entry. */
  public record Group(TopicDigest topic, long firstSeq, int count, int offset, int length) {
    public long lastSeq() {
      return firstSeq + count - 1;
    }
  }

  /** An idempotency key, and the number of the event that was stored under it. */
  public record Key(KeyDigest digest, long seq) {}

  /** An event that was published with {@code keep}. */
  public record KeptEvent(TopicDigest topic, long seq, char projectTag, int seconds, byte[] data) {}

  /** Stored bytes: an event's data, or a dictionary. */
  record Blob(byte[] entry, int offset, int length, boolean isCompressed) {}

  private final Entry entry;
  private final long timeMillis;
  private final long dictionaryPosition;
  private final Optional<Blob> dictionary;
  private final List<Group> groups;
  private final List<KeptEvent> kept = new ArrayList<>();

  private Batch(Entry entry) {
    this.entry = entry;
    groups = new ArrayList<>(Math.clamp(entry.eventCount(), 0, entry.sizeBytes() / Long.BYTES));
    var in = at(Entry.HEADER_BYTES);
    int version = Byte.toUnsignedInt(in.get());
    if (version > VERSION) throw new NewerFormat(entry.position(), "batch version " + version);
    require(isKnown(version));
    timeMillis = version > PLAIN_VERSION ? BatchTime.read(in) : TopicEvent.NO_TIME;
    long reference = number(in);
    require(reference <= entry.position());
    boolean carries = reference == CARRIES_DICTIONARY;
    dictionary = carries ? Optional.of(blob(in)) : Optional.empty();
    dictionaryPosition = carries ? entry.position() : Math.max(0, reference - 1);
    require(
        dictionaryPosition == 0 || entry.position() - dictionaryPosition < MAX_DICTIONARY_DISTANCE);
    while (in.hasRemaining()) {
      var topic = new TopicDigest(in.getLong(), in.getLong());
      long firstSeq = number(in);
      long count = number(in);
      long keep = hasKeepField(version) ? number(in) : 0;
      require(firstSeq > 0 && firstSeq < MAX_SEQ && count > 0 && count <= in.remaining());
      int start = in.position();
      var places = version == VERSION ? Label.takePlaces(in) : List.<Label.Place>of();
      for (long seq = firstSeq, end = firstSeq + count; seq < end; seq += groups.getLast().count) {
        groups.add(takeGroup(in, topic, seq, end - seq));
      }
      var last = groups.getLast();
      if (keep > 0) kept.add(lastEventOf(last, keep));
      if (isReset(last))
        groups.add(new Group(topic.resets(), firstSeq, 1, last.offset, last.length));
      for (int i = 0; i < places.size(); i++) {
        var place = places.get(i);
        require(count == 1 && place.seq() > 0 && place.seq() < MAX_SEQ);
        groups.add(new Group(place.part(), place.seq(), 1, start, in.position() - start));
      }
    }
  }

  static boolean isKnown(int version) {
    return version == VERSION || (version >= 1 && version <= TIMED_VERSION);
  }

  static boolean hasKeepField(int version) {
    return version == KEEPING_VERSION || version == VERSION;
  }

  /**
   * Empty if the entry is no batch, or a malformed one. A later version throws {@link NewerFormat}.
   */
  public static Optional<Batch> parse(Entry entry) {
    try {
      return entry.kind() == Entry.Kind.BATCH ? Optional.of(new Batch(entry)) : Optional.empty();
    } catch (BufferUnderflowException | IllegalArgumentException malformed) {
      return Optional.empty();
    }
  }

  public long timeMillis() {
    return timeMillis;
  }

  /** Parses a committed batch. Going on without it would skip its events in silence. */
  public static Batch ofCommitted(Entry entry) {
    return parse(entry).orElseThrow(() -> new IllegalStateException("cannot read " + entry));
  }

  public long position() {
    return entry.position();
  }

  /**
   * A reset is there twice: under its topic, and under {@link TopicDigest#resets}. A labelled event
   * is there again for each part that shows it.
   */
  public List<Group> groups() {
    return groups;
  }

  public List<KeptEvent> kept() {
    return kept;
  }

  public boolean isReset(Group group) {
    return group.count == 1 && (entry.bytes()[group.offset] & ~HAS_KEY) == 0;
  }

  /** Whether it is a feed's view of an event that another group holds. */
  public boolean isOfPart(Group group) {
    return Label.isAt(entry.bytes(), group.offset);
  }

  /** The position of the entry that carries this batch's dictionary, or 0 if it needs none. */
  public long dictionaryPosition() {
    return dictionaryPosition;
  }

  public boolean carriesDictionary() {
    return dictionary.isPresent();
  }

  public List<Key> keys() {
    var keys = new ArrayList<Key>(groups.size());
    var in = at(0);
    for (var group : groups) {
      if (isOfPart(group)) continue;
      in.position(group.offset);
      for (long seq = group.firstSeq; seq <= group.lastSeq(); seq++) {
        long header = skipBlob(in);
        if ((header & HAS_KEY) == 0) continue;
        int key = in.position() - lengthIn(header) - KeyDigest.BYTES;
        keys.add(new Key(new KeyDigest(in.getLong(key), in.getInt(key + Long.BYTES)), seq));
      }
    }
    return keys;
  }

  /** A buffer that is positioned at a group's first blob. */
  public ByteBuffer bytesOf(Group group) {
    return at(group.offset);
  }

  public int checksumOf(Group group) {
    return Checksum.of(entry.bytes(), group.offset, group.length);
  }

  Blob dictionary() {
    return dictionary.orElseThrow();
  }

  static Blob blob(ByteBuffer in) {
    long header = skipBlob(in);
    int length = lengthIn(header);
    return new Blob(
        in.array(),
        in.arrayOffset() + in.position() - length,
        length,
        (header & IS_COMPRESSED) != 0);
  }

  /** An event's data as an uncompressed blob with no key. */
  public static byte[] plainBlob(byte[] data) {
    var out = ByteBuffer.allocate(Integer.BYTES + data.length);
    putNumber(out, (long) data.length << FLAG_BITS);
    return Arrays.copyOf(out.put(data).array(), out.position());
  }

  static void putNumber(ByteBuffer out, long value) {
    long rest = value;
    for (; rest > 0x7F; rest >>>= 7) out.put((byte) (rest | 0x80));
    out.put((byte) rest);
  }

  private KeptEvent lastEventOf(Group group, long keep) {
    int seconds = (int) (keep % KEEP_TAG_UNIT);
    var in = bytesOf(group);
    for (int i = 1; i < group.count; i++) skipBlob(in);
    var blob = blob(in);
    require(seconds > 0 && seconds <= Keep.MAX_SECONDS && !blob.isCompressed);
    require(blob.length > 0 && blob.length <= Keep.MAX_DATA_BYTES);
    byte[] data = Arrays.copyOfRange(blob.entry, blob.offset, blob.offset + blob.length);
    return new KeptEvent(
        group.topic, group.lastSeq(), (char) (keep / KEEP_TAG_UNIT), seconds, data);
  }

  private ByteBuffer at(int offset) {
    return ByteBuffer.wrap(entry.bytes(), offset, entry.sizeBytes() - offset);
  }

  private static Group takeGroup(ByteBuffer in, TopicDigest topic, long firstSeq, long maxCount) {
    int offset = in.position();
    int count = 0;
    for (; count < maxCount && in.position() - offset < SPLIT_GROUP_BYTES; count++) skipBlob(in);
    return new Group(topic, firstSeq, count, offset, in.position() - offset);
  }

  private static long skipBlob(ByteBuffer in) {
    long header = number(in);
    require(header >>> FLAG_BITS <= MAX_DATA_BYTES && header != IS_COMPRESSED);
    int keyBytes = (header & HAS_KEY) == 0 ? 0 : KeyDigest.BYTES;
    in.position(in.position() + keyBytes + lengthIn(header));
    return header;
  }

  private static int lengthIn(long header) {
    return (int) (header >>> FLAG_BITS);
  }

  static long number(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      require(shift < Long.SIZE - 1);
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) return value;
    }
  }

  static void require(boolean isWellFormed) {
    if (!isWellFormed) throw new IllegalArgumentException("malformed batch");
  }
}
