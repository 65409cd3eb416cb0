package lantern.storage.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.topic.TapQueue;
import lantern.base.topic.Topic;

/** Which taps watch which of a lane's topics. Safe on any thread. */
final class Watches {
  record Watch(Topic topic, TapQueue tap) {}

  private static final int TOPICS_PER_WORD = 4;

  /** By half a digest. */
  private final Long2ObjectOpenHashMap<List<Watch>> byDigestHigh = new Long2ObjectOpenHashMap<>();

  /**
   * Most events are watched by nobody, and a clear bit here says so without a cache miss in the
   * table. The length is a power of two. Bits are cleared only by starting afresh.
   */
  private long[] maybeWatched = new long[1];

  private int marks;

  synchronized void add(Watch watch) {
    var all = without(watch);
    all.add(watch);
    if (byDigestHigh.put(watch.topic.digestHigh(), List.copyOf(all)) != null) return;
    if (marks >= TOPICS_PER_WORD * maybeWatched.length) markAfresh();
    else mark(watch.topic.digestHigh());
  }

  synchronized void remove(Watch watch) {
    var rest = without(watch);
    if (rest.isEmpty()) byDigestHigh.remove(watch.topic.digestHigh());
    else byDigestHigh.put(watch.topic.digestHigh(), List.copyOf(rest));
  }

  /** The list never changes, so it can be used without the lock. */
  private List<Watch> of(TopicDigest topic) {
    if ((maybeWatched[wordOf(topic.high())] & bitOf(topic.high())) == 0) return List.of();
    var watches = byDigestHigh.getOrDefault(topic.high(), List.of());
    for (int i = 0; i < watches.size(); i++) {
      if (watches.get(i).topic.digestLow() == topic.low()) continue;
      return watches.stream().filter(watch -> watch.topic.digestLow() == topic.low()).toList();
    }
    return watches;
  }

  /** Those of a batch's groups that someone watches. */
  synchronized List<LiveFeed.Watched> in(Batch batch) {
    if (byDigestHigh.isEmpty()) return List.of();
    var found = new ArrayList<LiveFeed.Watched>();
    int events = 0;
    int lastOffset = 0;
    for (var group : batch.groups()) {
      if (group.offset() == lastOffset) continue; // A reset, for the second time.
      var watching = of(group.topic());
      if (!watching.isEmpty()) found.add(new LiveFeed.Watched(watching, group, events));
      events += group.count();
      lastOffset = group.offset();
    }
    return found;
  }

  synchronized List<Watch> all() {
    return byDigestHigh.values().stream().flatMap(List::stream).toList();
  }

  /** With room for at least half as many again, so that the cost is spread over those. */
  private void markAfresh() {
    maybeWatched =
        new long[2 * Integer.highestOneBit(byDigestHigh.size() * 3 / 2 / TOPICS_PER_WORD + 1)];
    marks = 0;
    byDigestHigh.keySet().forEach((long digestHigh) -> mark(digestHigh));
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

  private List<Watch> without(Watch watch) {
    var others = new ArrayList<>(byDigestHigh.getOrDefault(watch.topic.digestHigh(), List.of()));
    others.remove(watch);
    return others;
  }
}
