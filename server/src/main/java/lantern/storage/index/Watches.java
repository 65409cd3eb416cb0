package lantern.storage.index;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.serve.TapQueue;
import lantern.base.serve.Watchers;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** Which taps watch which of a lane's topics. Safe on any thread. */
final class Watches {
  private static final int TOPICS_PER_WORD = 4;

  private final Map<TopicDigest, Watchers> byTopic = new Object2ObjectOpenHashMap<>();

  /**
   * Most events are watched by nobody, and a clear bit here says so without a cache miss in the
   * table. The length is a power of two. Bits are cleared only by starting afresh.
   */
  private long[] maybeWatched = new long[1];

  private int marks;

  synchronized void add(Topic topic, TapQueue tap) {
    var digest = TopicDigest.of(topic);
    var before = byTopic.get(digest);
    byTopic.put(digest, (before == null ? Watchers.none(topic) : before).with(tap));
    if (before != null) return;
    if (marks >= TOPICS_PER_WORD * maybeWatched.length) markAfresh();
    else mark(digest.high());
  }

  synchronized void remove(Topic topic, TapQueue tap) {
    byTopic.computeIfPresent(
        TopicDigest.of(topic),
        (_, before) -> {
          var rest = before.without(tap);
          return rest.isEmpty() ? null : rest;
        });
  }

  private @Nullable Watchers of(TopicDigest topic) {
    boolean mayBe = (maybeWatched[wordOf(topic.high())] & bitOf(topic.high())) != 0;
    return mayBe ? byTopic.get(topic) : null;
  }

  /** Those of a batch's groups that someone watches. */
  synchronized List<LiveFeed.Watched> in(Batch batch) {
    if (byTopic.isEmpty()) return List.of();
    var found = new ArrayList<LiveFeed.Watched>();
    int events = 0;
    int lastOffset = 0;
    for (var group : batch.groups()) {
      if (group.offset() == lastOffset) continue; // A reset, for the second time.
      var watching = of(group.topic());
      if (watching != null) found.add(new LiveFeed.Watched(watching, group, events));
      if (batch.isOfPart(group)) continue;
      events += group.count();
      lastOffset = group.offset();
    }
    return found;
  }

  synchronized List<Watchers> all() {
    return List.copyOf(byTopic.values());
  }

  /** With room for at least half as many again, so that the cost is spread over those. */
  private void markAfresh() {
    maybeWatched =
        new long[2 * Integer.highestOneBit(byTopic.size() * 3 / 2 / TOPICS_PER_WORD + 1)];
    marks = 0;
    byTopic.keySet().forEach(topic -> mark(topic.high()));
  }

  private void mark(long digestHigh) {
    maybeWatched[wordOf(digestHigh)] |= bitOf(digestHigh);
    marks++;
  }

  private int wordOf(long digestHigh) {
    return (int) (digestHigh >>> Byte.SIZE) & (maybeWatched.length - 1);
  }

  private static long bitOf(long digestHigh) {
    return 1L << (digestHigh & (Long.SIZE - 1));
  }
}
