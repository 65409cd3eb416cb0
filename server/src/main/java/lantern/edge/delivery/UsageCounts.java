package lantern.edge.delivery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import lantern.base.meter.UsageLedger;
import org.jspecify.annotations.Nullable;

/**
 * Tells the ledger what one thread's sessions use. A delivery only raises a number in its feed,
 * which is at hand anyway. The ledger, which threads share, hears of those numbers once a tick.
 */
final class UsageCounts {
  private final UsageLedger ledger;
  private final List<TopicFeed> owing = new ArrayList<>();

  UsageCounts(UsageLedger ledger) {
    this.ledger = ledger;
  }

  /** A session counts once for each project, however many of its topics it follows. */
  void follow(TopicFeed feed, Collection<Subscription> itsOthers, long nowNanos) {
    var shared = rowAmong(itsOthers, feed);
    feed.usage = shared != null ? shared : ledger.openSocket(feed.topic.project(), nowNanos);
  }

  void unfollow(TopicFeed feed, Collection<Subscription> itsOthers, long nowNanos) {
    settle(feed);
    for (Subscription other : itsOthers) if (feed.usage == other.feed.usage) return;
    requireNonNull(feed.usage).closeSocket(nowNanos);
  }

  void addDelivered(TopicFeed feed) {
    if (feed.uncounted++ == 0) owing.add(feed);
  }

  void settle() {
    owing.forEach(UsageCounts::settle);
    owing.clear();
  }

  private static void settle(TopicFeed feed) {
    if (feed.uncounted > 0) requireNonNull(feed.usage).addDelivered(feed.uncounted);
    feed.uncounted = 0;
  }

  private static UsageLedger.@Nullable Row rowAmong(
      Collection<Subscription> others, TopicFeed feed) {
    String project = feed.topic.project();
    for (Subscription other : others) {
      boolean isSame =
          feed.usage == null
              ? project.equals(other.feed.topic.project())
              : feed.usage == other.feed.usage;
      if (isSame) return other.feed.usage;
    }
    return null;
  }
}
