package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.base.log.LogId;
import lantern.base.log.Testimony;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.TestimonyCodec;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * What the other regions hold of this home's lanes. If all its disks went back unnoticed, only they
 * can tell, so a recovery asks them first. This also answers when another home asks.
 */
public final class Witnesses implements Endpoint {
  /** Answers are dropped once no lane has wanted them for this long. */
  private static final long WANTED_NANOS = SECONDS.toNanos(2);

  private final Region home;
  private final Topology topology;
  private final Topology.Changes changes;
  private final List<Lane> lanes;
  private final Function<LaneId, Optional<LogId>> hearsay;
  private final Network network;
  private final RandomGenerator random;
  private final List<Inquiry> inquiries = new ArrayList<>();
  private final List<Link> askers = new ArrayList<>();
  private long wantedAtNanos;

  /**
   * @param lanes every lane that the region keeps, in the topology's order
   * @param hearsay where a neighbour says that a lane ends
   */
  public Witnesses(
      Region home,
      Topology topology,
      List<Lane> lanes,
      Function<LaneId, Optional<LogId>> hearsay,
      Network network,
      RandomGenerator random) {
    this.home = home;
    this.topology = topology;
    this.changes = topology.changes();
    this.lanes = lanes;
    this.hearsay = hearsay;
    this.network = network;
    this.random = random;
  }

  List<Lane> lanes() {
    return lanes;
  }

  /** Starts asking, or goes on. Returns whether all the regions in reach have answered. */
  boolean ask(long nowNanos) {
    wantedAtNanos = nowNanos;
    if (changes.take()) dropAnswers();
    if (inquiries.isEmpty()) {
      for (var region : topology.regionsKeeping(home)) {
        if (region.equals(home)) continue;
        for (var column : topology.columns(region)) {
          inquiries.add(new Inquiry(topology, home, region, column, network, random, nowNanos));
        }
      }
    }
    return inquiries.stream().allMatch(inquiry -> inquiry.isDone(nowNanos));
  }

  /** The newest committed entry of a lane, on each replica that has answered. */
  List<LogId> logIds(int lane) {
    return answers().stream().map(answer -> answer.logIds().get(lane)).toList();
  }

  /** All that those replicas say of a lane, whose log ends with {@code own} here. */
  List<Testimony> testimonies(int lane, LogId own) {
    var all = new ArrayList<Testimony>();
    for (var answer : answers()) {
      var end = answer.logIds().get(lane);
      if (end.position() > 0) {
        all.add(new Testimony.Saw(end, Testimony.UNKNOWN_TERM));
        all.add(new Testimony.SawSwitch(end.epoch(), Testimony.UNKNOWN_TERM, own));
      }
      all.addAll(answer.recollected());
    }
    return all;
  }

  private List<Inquiry.Answer> answers() {
    return inquiries.stream().flatMap(inquiry -> inquiry.answers().stream()).toList();
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    boolean isQuestion = in.kind(2) == 1;
    if (isQuestion) {
      answer(link, nowNanos);
      return;
    }
    var logIds = in.list(in::logId);
    if (logIds.size() != topology.laneCounts().of(home)) {
      throw new WireReader.Malformed("an answer does not fit the lanes");
    }
    int unkeptLanes = in.int32();
    List<Testimony> recollected = in.hasMore() ? in.list(() -> TestimonyCodec.read(in)) : List.of();
    var answer = new Inquiry.Answer(logIds, unkeptLanes, recollected);
    inquiries.forEach(inquiry -> inquiry.receive(link, answer));
  }

  private void answer(Link link, long nowNanos) {
    if (!topology.has(link.peer())
        || !topology.homesKeptIn(home).contains(topology.regionOf(link.peer()))
        || askers.contains(link)) {
      link.close();
      return;
    }
    var theirHome = topology.regionOf(link.peer());
    var theirs = lanes.stream().filter(lane -> lane.id().home().equals(theirHome)).toList();
    int unkeptLanes = 0;
    for (var lane : theirs) if (!lane.isKept()) unkeptLanes |= 1 << lane.id().number();
    var out = new WireWriter().flag(false);
    out.list(theirs, lane -> out.logId(endOf(lane))).int32(unkeptLanes);
    var recollected = theirs.stream().flatMap(lane -> lane.testimonies().stream());
    out.list(recollected.toList(), testimony -> TestimonyCodec.write(testimony, out));
    link.send(out.toBytes(), nowNanos);
    askers.add(link);
  }

  /** The home may reach none of a lane's keepers, so each replica says what it can. */
  private LogId endOf(Lane lane) {
    var own = lane.committed().logId();
    return lane.isKept() ? own : hearsay.apply(lane.id()).orElse(own);
  }

  /** It sets no time of its own: the turns that consensus takes are frequent enough. */
  @Override
  public long turn(long nowNanos) {
    if (nowNanos - wantedAtNanos > WANTED_NANOS) dropAnswers();
    for (var inquiry : inquiries) inquiry.tick(nowNanos);
    for (var link : askers) if (link.silenceNanos(nowNanos) > Inquiry.PATIENCE_NANOS) link.close();
    askers.removeIf(Link::isClosed);
    return Long.MAX_VALUE;
  }

  private void dropAnswers() {
    inquiries.forEach(Inquiry::close);
    inquiries.clear();
  }
}
