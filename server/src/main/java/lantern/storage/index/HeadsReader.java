package lantern.storage.index;

import java.nio.ByteBuffer;
import java.util.Optional;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.topic.Epoch;

/** Builds heads from the pieces of a {@link HeadsWriter}. */
final class HeadsReader {
  /** Heads that have every event through {@code fromPosition}, and none after {@code mark}. */
  record Copy(TopicHeads heads, long fromPosition, LogId mark) {
    static Copy empty() {
      return new Copy(new TopicHeads(), 0, Entry.NONE.logId());
    }
  }

  final TopicHeads heads = new TopicHeads();
  private final long maxExpected;
  private int nextPiece;
  private Optional<Copy> finished = Optional.empty();

  /** Room is made beforehand for as many topics as the writer has in memory, up to this many. */
  HeadsReader(long maxExpected) {
    this.maxExpected = maxExpected;
  }

  /** False if the piece is malformed or out of turn. */
  boolean add(byte[] piece) {
    if (finished.isPresent() || heads.isClosed() || piece.length < HeadsWriter.HEADER_BYTES) {
      return false;
    }
    var in = ByteBuffer.wrap(piece);
    if (in.getInt() != HeadsWriter.checksum(piece)) return false;
    byte version = in.get();
    boolean isLast = in.get() != 0;
    if (in.getInt() != nextPiece) return false;
    long recentTopics = in.getLong();
    if (nextPiece == 0) heads.recent.expect(Math.min(recentTopics, maxExpected));
    long fromPosition = in.getLong();
    var mark = new LogId(new Epoch(in.getLong()), in.getLong(), in.getLong());
    boolean isSound =
        switch (version) {
          case HeadsWriter.VERSION -> addHeads(in);
          case HeadsWriter.KEPT_VERSION -> heads.kept.addAll(in);
          default -> false;
        };
    if (!isSound) return false;
    nextPiece++;
    if (isLast) finished = Optional.of(new Copy(heads, fromPosition, mark));
    return true;
  }

  private boolean addHeads(ByteBuffer in) {
    if (in.remaining() % HeadsWriter.HEAD_BYTES != 0) return false;
    while (in.hasRemaining()) {
      long high = in.getLong();
      long low = in.getLong();
      long seq = in.getLong();
      if (seq <= 0) return false;
      heads.recent.raise(high, low, seq);
    }
    return true;
  }

  /** Empty, with the memory freed, unless the last piece has come. */
  Optional<Copy> finish() {
    if (finished.isEmpty()) heads.close();
    return finished.filter(_ -> !heads.isClosed());
  }
}
