package lantern.storage.index;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Checksum;
import lantern.base.log.LogId;
import org.jspecify.annotations.Nullable;

/**
 * Copies heads in pieces while they go on changing, for another replica or a checkpoint.
 *
 * <pre>
 * piece = checksum:4 version:1 isLast:1 number:4 topics:8 from:8 mark:24 (digest:16 seq:8)*
 * </pre>
 *
 * The copy has every event through position {@code from}, and none after the last piece's mark.
 * Pieces of version 3 come first, and hold rows of {@link KeptValues} in place of heads.
 */
final class HeadsWriter {
  static final byte VERSION = 1;
  static final byte KEPT_VERSION = 3;
  static final int HEADER_BYTES = 50;
  static final int HEAD_BYTES = DigestTable.SLOT_WORDS * Long.BYTES;
  static final int MAX_PIECE_BYTES = 256 << 10;

  private static final int MAX_HEADS = (MAX_PIECE_BYTES - HEADER_BYTES) / HEAD_BYTES;

  private final TopicHeads heads;
  private final int slices;
  private final IntFunction<long[]> copyOfSlice;
  private final long fromPosition;
  private final Supplier<Optional<LogId>> newestMark;
  private LongBuffer unsent = LongBuffer.allocate(0);
  private @Nullable Iterator<TopicDigest> unsentKept;
  private int nextSlice;
  private int nextPiece;
  private boolean isDone;

  private HeadsWriter(
      TopicHeads heads,
      int slices,
      IntFunction<long[]> copyOfSlice,
      long fromPosition,
      Supplier<Optional<LogId>> newestMark) {
    this.heads = heads;
    this.slices = slices;
    this.copyOfSlice = copyOfSlice;
    this.fromPosition = fromPosition;
    this.newestMark = newestMark;
  }

  /** {@code newestMark} gives the last entry that the heads reflect, or nothing once discarded. */
  static HeadsWriter ofAll(
      TopicHeads heads, long fromPosition, Supplier<Optional<LogId>> newestMark) {
    int slices = Slice.countFor(heads.size() - heads.recent.size());
    return new HeadsWriter(
        heads, slices, slice -> heads.copy(new Slice(slice, slices)), fromPosition, newestMark);
  }

  /** Leaves out those in files. Only for the thread that spills them. */
  static HeadsWriter ofRecent(
      TopicHeads heads, long fromPosition, Supplier<Optional<LogId>> newestMark) {
    return new HeadsWriter(heads, DigestTable.SHARDS, heads.recent::copy, fromPosition, newestMark);
  }

  /**
   * The next piece, or nothing at the end. If the heads are discarded meanwhile, or cannot be read,
   * the copy ends with an empty piece, which is malformed.
   */
  Optional<byte[]> next() {
    if (isDone) return Optional.empty();
    byte[] piece;
    try {
      piece = nextPiece();
    } catch (UncheckedIOException unreadable) {
      piece = new byte[0];
    }
    isDone |= piece.length == 0;
    return Optional.of(piece);
  }

  long fromPosition() {
    return fromPosition;
  }

  static int checksum(byte[] piece) {
    return Checksum.of(piece, Integer.BYTES, piece.length - Integer.BYTES);
  }

  private byte[] nextPiece() {
    if (unsentKept == null) unsentKept = heads.kept.topics().iterator();
    boolean isKept = unsentKept.hasNext();
    var body = isKept ? nextKept(unsentKept) : nextHeads();
    byte version = isKept ? KEPT_VERSION : VERSION;
    return newestMark.get().map(mark -> piece(version, body, mark)).orElse(new byte[0]);
  }

  private ByteBuffer nextKept(Iterator<TopicDigest> topics) {
    var rows = ByteBuffer.allocate(MAX_PIECE_BYTES - HEADER_BYTES);
    while (topics.hasNext() && rows.remaining() >= KeptValues.MAX_ROW_BYTES) {
      heads.kept.copy(topics.next(), rows);
    }
    return rows.flip();
  }

  private ByteBuffer nextHeads() {
    var body = ByteBuffer.allocate(Math.clamp(heads.size(), 1, MAX_HEADS) * HEAD_BYTES);
    var words = body.asLongBuffer();
    while (words.hasRemaining() && hasUnsent()) {
      int length = Math.min(words.remaining(), unsent.remaining());
      words.put(unsent.slice().limit(length));
      unsent.position(unsent.position() + length);
    }
    isDone = !hasUnsent();
    return body.limit(words.position() * Long.BYTES);
  }

  private boolean hasUnsent() {
    while (!unsent.hasRemaining() && nextSlice < slices) {
      unsent = LongBuffer.wrap(copyOfSlice.apply(nextSlice++));
    }
    return unsent.hasRemaining();
  }

  private byte[] piece(byte version, ByteBuffer body, LogId mark) {
    var out = ByteBuffer.allocate(HEADER_BYTES + body.remaining());
    out.putInt(0).put(version).put((byte) (isDone ? 1 : 0)).putInt(nextPiece++);
    out.putLong(heads.recent.size()).putLong(fromPosition);
    out.putLong(mark.epoch().value()).putLong(mark.position()).putLong(mark.chain());
    out.put(body);
    return out.putInt(0, checksum(out.array())).array();
  }
}
