package lantern.edge.delivery;

import java.util.OptionalLong;
import java.util.function.Predicate;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Writer;
import org.jspecify.annotations.Nullable;

/**
 * Which of a topic's events its owner wrote. That stays true for a subscriber until it is reset,
 * since only a reset or a new epoch takes a topic from its owner.
 *
 * <p>It comes from two records, whose heads are fetched as any topic's are. The owner's record
 * names the other, so a gateway cannot hold an older head of that.
 *
 * @param afterSeq it wrote all after this one. Empty if there is no owner, or none is known
 */
public record Claim(OptionalLong afterSeq) {
  static final Claim NONE = new Claim(OptionalLong.empty());

  /** Whether {@link #of} needs a record that {@code isAwaited}, which may begin to fetch it. */
  static boolean awaitsRecord(Topic topic, Topics topics, Predicate<Topic> isAwaited) {
    if (isAwaited.test(topic.ownerRecord())) return true;
    return fetchedHead(topic.ownerRecord(), topics) instanceof Cursor owner
        && namesOwner(owner)
        && isAwaited.test(topic.claimRecord(owner.seq()));
  }

  static Claim of(Topic topic, Epoch epoch, Topics topics) {
    if (fetchedHead(topic.ownerRecord(), topics) instanceof Cursor owner
        && namesOwner(owner)
        && fetchedHead(topic.claimRecord(owner.seq()), topics) instanceof Cursor claimed
        && owner.epoch().equals(epoch)
        && claimed.epoch().equals(epoch)) return new Claim(OptionalLong.of(claimed.seq()));
    return NONE;
  }

  private static boolean namesOwner(Cursor ownerRecord) {
    return !Writer.recordedAs(ownerRecord.seq()).isNone();
  }

  private static @Nullable Cursor fetchedHead(Topic record, Topics topics) {
    return topics.fetch(record, () -> {}) ? topics.head(record).orElse(null) : null;
  }
}
