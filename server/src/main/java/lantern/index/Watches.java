package lantern.index;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import lantern.batch.Batch;
import lantern.batch.TopicDigest;
import lantern.topic.TapQueue;
import lantern.topic.Topic;

/** Which taps watch which of a lane's topics. Safe on any thread. */
final class Watches {
  record Watch(Topic topic, TapQueue tap) {}

  /** By half a digest: most events are watched by nobody, and this says so in one cache miss. */
  private final Long2ObjectOpenHashMap<List<Watch>> byDigestHigh = new Long2ObjectOpenHashMap<>();

  synchronized void add(Watch watch) {
    var all = without(watch);
    all.add(watch);
    byDigestHigh.put(watch.topic.digestHigh(), List.copyOf(all));
  }

  synchronized void remove(Watch watch) {
    var rest = without(watch);
    if (rest.isEmpty()) byDigestHigh.remove(watch.topic.digestHigh());
    else byDigestHigh.put(watch.topic.digestHigh(), List.copyOf(rest));
  }

  /** The list never changes, so it can be used without the lock. */
  private List<Watch> of(TopicDigest topic) {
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

  private List<Watch> without(Watch watch) {
    var others = new ArrayList<>(byDigestHigh.getOrDefault(watch.topic.digestHigh(), List.of()));
    others.remove(watch);
    return others;
  }
}
