package lantern.log;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import lantern.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * What one lane's committed entries add up to: each topic's last number and, in the home, the
 * recent keys. Only the core thread calls it, and no call waits for a disk.
 */
public interface LaneIndex {
  /** The last position given to {@link #apply}; never past the log's committed position. */
  long appliedThrough();

  /** Takes the next committed entry, and shows its events to subscribers. */
  void apply(Entry entry);

  /** False while the heads are ahead of the applied entries, or lack those that were trimmed. */
  default boolean isWhole() {
    return appliedThrough() >= wholeAtPosition();
  }

  /**
   * The heads may reflect entries through here, so the lane is known to have committed that far.
   */
  long wholeAtPosition();

  /** A restart needs no entry through this position to rebuild the heads. */
  long durableThrough();

  /** A topic's last number, or 0. */
  long lastSeq(Topic topic);

  /** The number stored under this key, if it is still remembered. Only in the lane's home. */
  OptionalLong seqOfKey(Topic topic, byte[] key);

  /** False while no more keys can be remembered, so that publishes must be refused. */
  boolean hasRoomForKeys();

  /** False once no more last numbers can be kept, so that new topics must be refused. */
  boolean hasRoomForTopics();

  /** An event that has been given its number. With no data it is a reset, which may skip some. */
  record Numbered(Topic topic, long seq, byte @Nullable [] key, byte[] data) {
    public boolean isReset() {
      return data.length == 0;
    }
  }

  /** The body of the batch that will directly follow {@link #appliedThrough}. */
  byte[] encode(List<Numbered> events);

  /**
   * Starts copying the heads for a replica that needs entries which were trimmed. Entries may be
   * applied meanwhile: every topic is copied as of some moment between the start and the end.
   */
  Export export();

  /** A copy of the heads, in pieces. */
  interface Export {
    /** The next piece, of at most 256 KiB, or empty at the end. */
    Optional<byte[]> next();
  }

  /** Starts taking another replica's export. An import that is never finished has no effect. */
  Import startImport();

  /** The receiving end of an export. */
  interface Import {
    /** False if the piece is malformed. */
    boolean add(byte[] piece);

    /**
     * Replaces all that the index held. The next entry applied is {@code firstPosition}, and the
     * index is whole again at {@code wholeAtPosition}, the exporter's position at its end.
     */
    void finish(long firstPosition, long wholeAtPosition);
  }

  /** Forgets everything. The next entry applied is position 1. */
  void clear();
}
