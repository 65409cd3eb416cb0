package lantern.replication.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.plan.RoutePlan.Bottleneck;
import lantern.replication.plan.RoutePlan.Route;

/**
 * The format of routing's messages. Each starts with the names of its sender's regions, and then
 * gives them by number. What it says of a region that the reader does not know is dropped.
 */
final class PlanCodec {
  sealed interface Message {}

  /** From a replica to its region's designated one. */
  record OfReplica(Survey survey) implements Message {}

  /** Between designated replicas, by way of any other. */
  record OfRegion(LinkState state) implements Message {}

  /** From a designated replica to its neighbours. */
  record Advice(RoutePlan plan) implements Message {}

  /** One of a {@link LinkProbe}'s datagrams. */
  record Padding(long id, long count) implements Message {
    /** As many of the lanes' bytes as a small datagram holds. */
    static final int BYTES = 1000;
  }

  /** The answer to a probe that has arrived. */
  record Echo(long id, long delayMicros) implements Message {}

  /** The order is part of the format. */
  private enum Tag {
    OF_REPLICA,
    OF_REGION,
    ADVICE,
    PADDING,
    ECHO
  }

  private final Topology topology;

  PlanCodec(Topology topology) {
    this.topology = topology;
  }

  byte[] write(Message message) {
    var out = new WireWriter();
    switch (message) {
      case OfReplica(var survey) -> write(start(out, Tag.OF_REPLICA), survey);
      case Advice(var plan) -> write(start(out, Tag.ADVICE), plan);
      case Echo(long id, long micros) -> start(out, Tag.ECHO).int64(id).number(micros);
      case Padding(long id, long count) -> {
        start(out, Tag.PADDING).int64(id).number(count);
        out.bytes(new byte[Math.max(0, Padding.BYTES - out.sizeBytes())]);
      }
      case OfRegion(var state) -> {
        write(start(out, Tag.OF_REGION), state.region()).int64(state.atNanos());
        write(out, state.survey()).packed(state.known(), region -> write(out, region));
        var plan = state.plan();
        out.flag(plan != null);
        if (plan != null) out.nested(() -> write(out, plan));
      }
    }
    return out.toBytes();
  }

  Message read(WireReader in) {
    var tag = in.choice(Tag.values());
    var reader = new Reader(in, in.packed(() -> new Region(in.text())));
    return switch (tag) {
      case OF_REPLICA -> new OfReplica(in.nested(reader::survey));
      case ADVICE -> new Advice(reader.plan());
      case PADDING -> new Padding(in.int64(), in.count());
      case ECHO -> new Echo(in.int64(), in.count());
      case OF_REGION -> new OfRegion(reader.linkState());
    };
  }

  private WireWriter start(WireWriter out, Tag tag) {
    return out.choice(tag).packed(topology.regions(), region -> out.text(region.name()));
  }

  private WireWriter write(WireWriter out, Region region) {
    return out.number(topology.regions().indexOf(region));
  }

  private WireWriter write(WireWriter out, LaneId lane) {
    return write(out, lane.home()).number(lane.number());
  }

  private WireWriter write(WireWriter out, Survey survey) {
    return out.nested(
        () -> {
          out.list(
              survey.inflows().entrySet(), it -> write(write(out, it.getKey()), it.getValue()));
          out.list(survey.feeds().entrySet(), it -> write(write(out, it.getKey()), it.getValue()));
          out.number(survey.shedRate());
          out.list(
              survey.probeMicros().entrySet(), it -> out.int64(it.getKey()).number(it.getValue()));
        });
  }

  private static void write(WireWriter out, LinkSample flow) {
    out.number(flow.delayMillis()).number(flow.rate()).number(flow.queueMillis()).flag(flow.full());
    out.number(flow.lossMillis());
  }

  private void write(WireWriter out, LaneFeed feed) {
    write(out, feed.parent()).number(feed.rate()).number(feed.burstRate()).number(feed.lagMillis());
  }

  private void write(WireWriter out, RoutePlan plan) {
    out.packed(
        plan.routes(),
        it -> write(write(write(write(out, it.lane()), it.region()), it.present()), it.advised()));
    out.list(
        plan.bottlenecks(),
        it -> {
          var from = it.from();
          var to = it.to();
          write(write(out, from), to == null ? from : to);
          out.number(it.capacity()).number(it.load()).flag(it.full());
        });
    out.list(
        plan.probes(),
        it -> write(write(out.int64(it.id()), it.from()), it.to()).number(it.bytes()));
    out.list(
        plan.splits(),
        it -> {
          write(write(out, it.lane()), it.region());
          it.sources().forEach(source -> write(out, source));
        });
  }

  private final class Reader {
    private final WireReader in;
    private final List<Region> names;

    Reader(WireReader in, List<Region> names) {
      this.in = in;
      this.names = names;
    }

    LinkState linkState() {
      var region = region();
      long atNanos = in.int64();
      var survey = in.nested(this::survey);
      var known = new ArrayList<>(in.packed(this::region));
      known.retainAll(topology.regions());
      return new LinkState(
          region, atNanos, survey, known, in.flag() ? in.nested(this::plan) : null);
    }

    Survey survey() {
      var inflows = new LinkedHashMap<Region, LinkSample>();
      var feeds = new LinkedHashMap<LaneId, LaneFeed>();
      in.list(() -> inflows.put(region(), inflow()));
      in.list(() -> feeds.put(lane(), new LaneFeed(region(), size(), size(), size())));
      inflows.keySet().retainAll(topology.regions());
      feeds.entrySet().removeIf(it -> !knows(it.getKey().home(), it.getValue().parent()));
      long shedRate = size();
      var probeMicros = new LinkedHashMap<Long, Long>();
      in.list(() -> probeMicros.put(in.int64(), size()));
      return new Survey(inflows, feeds, shedRate, probeMicros);
    }

    private LinkSample inflow() {
      return new LinkSample(size(), size(), size(), in.flag(), size());
    }

    RoutePlan plan() {
      var routes =
          new ArrayList<>(in.packed(() -> new Route(lane(), region(), region(), region())));
      routes.removeIf(it -> !knows(it.lane().home(), it.region(), it.present(), it.advised()));
      var bottlenecks = new ArrayList<Bottleneck>();
      in.list(
          () -> {
            var from = region();
            var to = region();
            var bottleneck =
                new Bottleneck(from, to.equals(from) ? null : to, size(), size(), in.flag());
            return knows(from, to) && bottlenecks.add(bottleneck);
          });
      var probes = new ArrayList<LinkProbe>();
      in.list(() -> probes.add(new LinkProbe(in.int64(), region(), region(), size())));
      probes.removeIf(it -> !knows(it.from(), it.to()) || it.from().equals(it.to()));
      List<Split> splits = in.hasMore() ? in.list(this::split) : List.of();
      return new RoutePlan(
          routes,
          bottlenecks,
          probes,
          splits.stream().filter(it -> it.isAmong(topology.regions())).toList());
    }

    private Split split() {
      return new Split(
          lane(), region(), Stream.generate(this::region).limit(Split.STRIPES).toList());
    }

    private boolean knows(Region... regions) {
      return topology.regions().containsAll(List.of(regions));
    }

    private Region region() {
      return names.get(in.below(names.size()));
    }

    private LaneId lane() {
      return new LaneId(region(), in.below(Topology.LANES_PER_HOME));
    }

    /** Bounded, so that no sum of them overflows. */
    private long size() {
      return Math.min(in.count(), 1L << 40);
    }
  }
}
