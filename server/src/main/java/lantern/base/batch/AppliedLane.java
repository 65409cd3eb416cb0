package lantern.base.batch;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topics.Page.Part;
import org.jspecify.annotations.Nullable;

/**
 * A lane as far as this replica has applied it, for readers that take its batches still compressed.
 * Safe on any thread, and no call waits for a disk.
 */
public interface AppliedLane {
  /** The newest applied entry. Empty while this replica cannot answer for the lane. */
  Optional<Tip> tip();

  /**
   * @param expiredThrough events through this position have expired, or are lost
   * @param epochBeganByNanos no earlier than the start of that entry's epoch
   */
  record Tip(LogId id, long term, long expiredThrough, long epochBeganByNanos) {}

  /** See {@link lantern.base.topic.Topics#fetch}. */
  boolean fetch(TopicDigest topic, Runnable then);

  /** Empty without a {@link #tip}, or if the topic has to be {@link #fetch fetched} first. */
  Optional<Head> head(TopicDigest topic);

  /**
   * A topic's last number as of one entry of its lane.
   *
   * @param quietSince see {@link lantern.base.topic.Topics#quietSince}
   */
  record Head(long seq, LogId at, Epoch quietSince) {}

  /** Committed entries from a position on, as far as they are in memory. Perhaps none. */
  List<Parsed> recent(long fromPosition, int maxBytes);

  /**
   * The same from the disk. {@code answer} is called once, on any thread, and is given none if the
   * first entry is trimmed or damaged.
   */
  void load(long fromPosition, int maxBytes, Consumer<List<Parsed>> answer);

  /**
   * @param groups none unless the entry is a batch
   * @param dictionary what its events were compressed with
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Parsed(Entry entry, List<Batch.Group> groups, byte @Nullable [] dictionary) {
    public Part partOf(Batch.Group group) {
      int end = group.offset() + group.length();
      return new Part(
          dictionary, group.count(), Arrays.copyOfRange(entry.bytes(), group.offset(), end));
    }
  }
}
