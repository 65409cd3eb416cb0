package lantern.replication.relay.pull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import lantern.replication.plan.Routing;
import lantern.replication.plan.Split;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.state.LocalLane;
import org.jspecify.annotations.Nullable;

/**
 * Follows the plan's {@link Split} of a lane. The parent leaves some stripes ahead of its cursor,
 * and other regions are asked for those in time to send each the moment that they have it. One that
 * fails to come is a hole like any other.
 */
final class StripeRequests {
  private final Routing routing;
  private final LocalLane localLane;
  private final RemoteSources sources;

  /** A stripe that goes back to the parent keeps its helper for what has been left already. */
  private final @Nullable RemoteSource[] helpers = new RemoteSource[Split.STRIPES];

  private @Nullable ParentSubscription subscription;
  private int stripesToLeave;
  private boolean hasHelper;

  /**
   * Only what is left past here is asked for ahead. A new stripe's first entries would come too
   * late and in one burst, so they go as repairs.
   */
  private long frontier = Offsets.END;

  StripeRequests(Routing routing, LocalLane localLane, RemoteSources sources) {
    this.routing = routing;
    this.localLane = localLane;
    this.sources = sources;
  }

  /** A bit for each. */
  int stripesToLeave() {
    return stripesToLeave;
  }

  /**
   * @param parent null if nothing is to be asked for
   */
  void chooseHelpers(@Nullable RemoteSource parent, long nowNanos) {
    var split = routing.split(localLane.id());
    stripesToLeave = 0;
    if (split == null && !hasHelper) return;
    var present = parent == null ? null : parent.subscription();
    if (!Objects.equals(present, subscription)) frontier = Offsets.END;
    subscription = present;
    // An empty lane may have to start again from its first entry, whatever is owed.
    List<RemoteSource> able =
        parent == null || localLane.position() == 0
            ? List.of()
            : sources.helpers(parent, localLane.mark().epoch(), nowNanos).stream()
                .filter(it -> sources.keepsUpBeside(it, parent, nowNanos))
                .toList();
    hasHelper = false;
    for (int stripe = 0; stripe < helpers.length; stripe++) {
      if (helpers[stripe] instanceof RemoteSource former && !able.contains(former))
        helpers[stripe] = null;
      for (var source : able) {
        if (split == null || !source.region().equals(split.sources().get(stripe))) continue;
        helpers[stripe] = source;
        stripesToLeave |= 1 << stripe;
      }
      hasHelper |= helpers[stripe] != null;
    }
  }

  void ask(Reassembly reassembly, long nowNanos) {
    if (!hasHelper) frontier = Offsets.END;
    if (!hasHelper || reassembly.heldBytes() > reassembly.window().bytes()) return;
    var ahead = reassembly.wantedAhead();
    if (ahead.isEmpty()) return;
    long start = frontier;
    frontier = Math.max(ahead.getLast().until(), frontier == Offsets.END ? 0 : frontier);
    var requests = new LinkedHashMap<RemoteSource, List<Range>>();
    for (var wanted : ahead) {
      for (long from = Math.max(start, wanted.from()); from < wanted.until(); ) {
        long position = Offsets.position(from);
        var entry = new Range(from, Math.min(wanted.until(), Offsets.startOf(position + 1)));
        from = entry.until();
        var helper = helpers[Split.stripeOf(position)];
        if (helper == null || sources.offer(helper, nowNanos) == null) continue;
        var ranges = requests.computeIfAbsent(helper, _ -> new ArrayList<>());
        if (ranges.size() < WanCodec.MAX_RANGES) ranges.add(entry);
      }
    }
    requests.forEach(
        (helper, ranges) -> {
          ranges.forEach(reassembly::take);
          int stripes = Collections.frequency(Arrays.asList(helpers), helper);
          helper.requestStripes(ranges, stripes, reassembly, nowNanos);
        });
  }
}
