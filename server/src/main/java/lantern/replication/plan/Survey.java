package lantern.replication.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;

/**
 * What one replica, or a whole region, receives and pulls.
 *
 * @param shedRate the rate of the home's own lanes whose senders are shedding
 * @param probeMicros by id, the delays of the {@link LinkProbe}s that it has sent
 */
record Survey(
    Map<Region, LinkSample> inflows,
    Map<LaneId, LaneFeed> feeds,
    long shedRate,
    Map<Long, Long> probeMicros) {
  private static final long QUEUED_MILLIS = 8;
  private static final long LOSSY_MILLIS = 150;

  static Survey sum(Collection<Survey> surveys) {
    var flows = new LinkedHashMap<Region, List<LinkSample>>();
    var feeds = new LinkedHashMap<LaneId, LaneFeed>();
    var probeMicros = new LinkedHashMap<Long, Long>();
    for (var survey : surveys) {
      probeMicros.putAll(survey.probeMicros);
      survey.inflows.forEach(
          (from, flow) -> flows.computeIfAbsent(from, _ -> new ArrayList<>()).add(flow));
      feeds.putAll(survey.feeds);
    }
    var inflows = new LinkedHashMap<Region, LinkSample>();
    flows.forEach((from, each) -> inflows.put(from, LinkSample.sum(each)));
    return new Survey(
        inflows, feeds, surveys.stream().mapToLong(Survey::shedRate).sum(), probeMicros);
  }

  static long homeRate(Map<LaneId, LaneFeed> feeds) {
    return feeds.values().stream().mapToLong(LaneFeed::rate).sum();
  }

  /** A few senders may have met their own machines' limits, but most have met the region's. */
  boolean isShedding() {
    return 2 * shedRate > homeRate(feeds);
  }

  boolean isCongested() {
    return shedRate > 0
        || inflows.values().stream().anyMatch(it -> it.full() || it.queueMillis() > QUEUED_MILLIS);
  }

  /** Whether what this region sends straight here is likely to arrive. */
  boolean hearsWell(Region from) {
    var inflow = inflows.get(from);
    return inflow != null && inflow.queueMillis() < LOSSY_MILLIS;
  }

  /** Less all that names any other region. */
  Survey among(List<Region> regions) {
    var keptInflows = new LinkedHashMap<>(inflows);
    keptInflows.keySet().retainAll(regions);
    var keptFeeds = new LinkedHashMap<>(feeds);
    keptFeeds.keySet().removeIf(lane -> !regions.contains(lane.home()));
    keptFeeds.values().removeIf(feed -> !regions.contains(feed.parent()));
    return new Survey(keptInflows, keptFeeds, shedRate, probeMicros);
  }
}
