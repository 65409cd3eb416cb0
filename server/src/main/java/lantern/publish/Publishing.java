package lantern.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.cluster.Topology;
import lantern.consensus.Leaders;
import lantern.fairness.Shares;
import lantern.health.Health;
import lantern.log.Lane;
import lantern.log.Room;
import lantern.peer.Channel;
import lantern.peer.Endpoint;
import lantern.peer.Link;
import lantern.peer.WireReader;
import lantern.publish.Message.Forward;
import lantern.publish.Message.Reply;
import lantern.publish.Message.Status;
import lantern.publish.Outcome.Refused;
import lantern.wan.Wan;

/** Moves each parcel one step: to the sequencer here, to its leader, or towards its home. */
public final class Publishing implements Endpoint {
  private static final long WRITE_WITHIN_NANOS = MILLISECONDS.toNanos(3000);

  /** After the deadline, for the commit and the way back. Together they stay under 5 s. */
  private static final long ANSWER_WITHIN_NANOS = MILLISECONDS.toNanos(1500);

  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(5);

  private static final long IN_HAND_MAX_BYTES = 64 << 20;

  private record Sent(Parcel parcel, Link link) {}

  private record Due(Link link, Reply reply) {}

  private final Region region;
  private final Topology topology;
  private final List<Lane> homeLanes;
  private final Leaders leaders;
  private final Supplier<Room> room;
  private final Channel mesh;
  private final Health health;
  private final Partners partners;
  private final Paths paths;
  private final Sequencers sequencers;

  private final Set<Parcel> inHand = new LinkedHashSet<>();
  private final Shares<String> inHandBytes = new Shares<>(IN_HAND_MAX_BYTES);
  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private final List<Due> replies = new ArrayList<>();
  private List<Parcel> held = new ArrayList<>();
  private long nextId;
  private long tickAtNanos;
  private long retryAtNanos;
  private boolean leaving;

  public Publishing(
      ReplicaId self,
      Topology topology,
      List<Lane> homeLanes,
      Leaders leaders,
      Wan wan,
      Health health,
      Supplier<Room> room,
      RandomGenerator random,
      long nowNanos) {
    this.region = topology.regionOf(self);
    this.topology = topology;
    this.homeLanes = homeLanes;
    this.leaders = leaders;
    this.room = room;
    this.mesh = health.publishes();
    this.health = health;
    this.partners = new Partners(self, topology, wan, this, random, nowNanos);
    this.paths = partners.paths;
    this.sequencers =
        new Sequencers(
            homeLanes, leaders, topology.replicas(region).size(), this::takeBack, nowNanos);
    this.tickAtNanos = nowNanos;
    this.retryAtNanos = nowNanos;
  }

  /** Takes a client's request, which arrived at {@code askedAtNanos}. */
  public void publish(
      List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer, long nowNanos) {
    Request.split(
        drafts,
        topology,
        answer,
        (part, partAnswer) ->
            accept(part, askedAtNanos + WRITE_WITHIN_NANOS, false, partAnswer, nowNanos));
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    switch (Message.decode(in)) {
      case Status status -> partners.receive(link, status);
      case Forward forward -> receive(link, forward, nowNanos);
      case Reply reply -> receive(link, reply);
    }
  }

  private void receive(Link link, Forward forward, long nowNanos) {
    var drafts = forward.drafts();
    if (drafts.stream().map(draft -> draft.topic().lane(topology)).distinct().count() != 1
        || !drafts.getFirst().topic().lane(topology).home().equals(region)) {
      throw new WireReader.Malformed("a parcel is not of one lane of this home");
    }
    long deadlineNanos = Math.min(forward.deadlineNanos(), nowNanos + WRITE_WITHIN_NANOS);
    accept(
        drafts,
        deadlineNanos,
        topology.regionOf(link.peer()).equals(region),
        outcomes -> replies.add(new Due(link, new Reply(forward.id(), outcomes))),
        nowNanos);
  }

  private void receive(Link link, Reply reply) {
    var asked = sent.get(reply.id());
    if (asked == null || !asked.link.equals(link)) return;
    int count = reply.outcomes().size();
    if (count != 0 && count != asked.parcel.drafts.size()) {
      throw new WireReader.Malformed("a reply does not fit its parcel");
    }
    sent.remove(reply.id());
    if (count == 0) takeBack(asked.parcel);
    else asked.parcel.answer(reply.outcomes());
  }

  private void accept(
      List<Draft> drafts,
      long deadlineNanos,
      boolean forLeaderOnly,
      Consumer<List<Outcome>> caller,
      long nowNanos) {
    LaneId lane = drafts.getFirst().topic().lane(topology);
    var parcel =
        new Parcel(
            lane,
            drafts,
            deadlineNanos,
            forLeaderOnly,
            (done, outcomes) -> {
              if (inHand.remove(done)) inHandBytes.giveBack(done.project, done.sizeBytes);
              caller.accept(outcomes);
            });
    if (inHandBytes.tryTake(parcel.project, parcel.sizeBytes)) {
      inHand.add(parcel);
      dispatch(parcel, nowNanos);
    } else {
      parcel.answerAll(Refused.OVERLOADED);
    }
  }

  private void dispatch(Parcel parcel, long nowNanos) {
    var home = parcel.lane.home();
    if (nowNanos > parcel.deadlineNanos) {
      parcel.answerAll(Refused.HOME_UNREACHABLE);
    } else if (!home.equals(region)) {
      sendHome(parcel, nowNanos);
    } else if (leaders.appender(parcel.lane.number()).isPresent()) {
      sequencers.add(parcel);
    } else if (parcel.isForLeaderOnly()) {
      takeBack(parcel);
    } else {
      var link = leaders.leader(parcel.lane.number(), nowNanos).map(mesh::link).orElse(null);
      if (link != null) forward(parcel, link, nowNanos);
      else hold(parcel, paths.isGivenUp(home, nowNanos));
    }
  }

  private void sendHome(Parcel parcel, long nowNanos) {
    var home = parcel.lane.home();
    var tunnel = partners.towards(home, nowNanos);
    if (tunnel == null) {
      hold(parcel, paths.isGivenUp(home, nowNanos));
    } else if (tunnel.route().roundTripNanos() > WRITE_WITHIN_NANOS + ANSWER_WITHIN_NANOS) {
      parcel.answerAll(Refused.HOME_UNREACHABLE);
    } else if (!tunnel.isBackedUp(nowNanos)) {
      forward(parcel, tunnel.link, nowNanos);
    } else if (parcel.deadlineNanos - nowNanos > WRITE_WITHIN_NANOS * 2 / 3) {
      held.add(parcel);
    } else {
      parcel.answerAll(Refused.OVERLOADED);
    }
  }

  private void forward(Parcel parcel, Link link, long nowNanos) {
    long id = nextId++;
    sent.put(id, new Sent(parcel, link));
    long deadlineNanos = link.toPeerNanos(parcel.deadlineNanos);
    link.send(new Forward(id, deadlineNanos, parcel.drafts).encode(), nowNanos);
  }

  /** An election or a reroute is worth waiting for; a home that is gone is not. */
  private void hold(Parcel parcel, boolean hopeless) {
    if (!hopeless) held.add(parcel);
    else if (parcel.lane.home().equals(region) && room.get() == Room.FULL)
      parcel.answerAll(Refused.NO_DISK_SPACE);
    else parcel.answerAll(Refused.HOME_UNREACHABLE);
  }

  /** The parcel was certainly not stored, so whoever looks for the leader may try again. */
  private void takeBack(Parcel parcel) {
    if (parcel.isForLeaderOnly()) parcel.answer(List.of());
    else if (!parcel.isAnswered()) held.add(parcel);
  }

  @Override
  public long turn(long nowNanos) {
    if (nowNanos >= tickAtNanos) tick(nowNanos);
    if (!held.isEmpty() && nowNanos >= retryAtNanos) {
      retryAtNanos = nowNanos + RETRY_NANOS;
      var again = held;
      held = new ArrayList<>();
      again.forEach(parcel -> dispatch(parcel, nowNanos));
    }
    long writeAtNanos = sequencers.turn(nowNanos);
    for (var due : replies) due.link.send(due.reply.encode(), nowNanos);
    replies.clear();
    long next = held.isEmpty() ? tickAtNanos : Math.min(tickAtNanos, retryAtNanos);
    return Math.min(Math.min(next, writeAtNanos), partners.pump(nowNanos));
  }

  private void tick(long nowNanos) {
    tickAtNanos = (Math.floorDiv(nowNanos, TICK_NANOS) + 1) * TICK_NANOS;
    homeLanes.forEach(lane -> lane.asOfNanos().ifPresent(paths::sightedOwnHome));
    partners.tick(
        leaving,
        health.isSick(nowNanos),
        link -> sent.values().stream().anyMatch(one -> one.link.equals(link)),
        nowNanos);
    for (var one : sent.values()) {
      if (isLost(one, nowNanos)) one.parcel.answerAll(new Outcome.Unknown());
    }
    sent.values().removeIf(one -> one.parcel.isAnswered());
    held.removeIf(Parcel::isAnswered);
    inHand.stream()
        .filter(parcel -> nowNanos > parcel.deadlineNanos + ANSWER_WITHIN_NANOS)
        .toList()
        .forEach(parcel -> parcel.answerAll(new Outcome.Unknown()));
  }

  /**
   * No answer is worth waiting for: the link has closed, or it leads to a silent leader that has
   * been replaced. That one may have stored the parcel, so only the caller can try again.
   */
  private boolean isLost(Sent one, long nowNanos) {
    var lane = one.parcel.lane;
    if (one.link.isClosed()) return true;
    if (!lane.home().equals(region) || health.isHeard(one.link.peer(), nowNanos)) return false;
    var leader = leaders.leader(lane.number(), nowNanos);
    return leader.isPresent() && !leader.get().equals(one.link.peer());
  }

  /** A publish taken now would not be refused only because the replica has just started. */
  public boolean hasLookedAround(long nowNanos) {
    return paths.hasLookedAround(nowNanos);
  }

  /** No leader of this home has been in reach for so long that it counts as lost. */
  public boolean isHomeLost(Region home, long nowNanos) {
    return paths.isGivenUp(home, nowNanos);
  }

  public void drain() {
    leaving = true;
  }

  /** Stopping now would leave no publish without its answer. */
  public boolean isDrained() {
    return inHand.isEmpty() && !partners.isInUse();
  }
}
