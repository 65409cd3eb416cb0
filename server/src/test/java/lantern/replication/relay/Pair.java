package lantern.replication.relay;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Levels;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex;
import lantern.base.log.LaneLog;
import lantern.base.log.LogId;
import lantern.base.log.MemoryLog;
import lantern.base.log.RegionRoom;
import lantern.base.log.ReportTimes;
import lantern.base.log.Room;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Pipe;
import lantern.base.peer.Service;
import lantern.base.settings.HomeSettings;
import lantern.base.topic.Epoch;
import lantern.replication.health.Health;
import lantern.replication.history.Lineage;
import lantern.replication.history.Mandate;
import lantern.replication.history.Mandates;
import lantern.replication.history.ShownLife;
import lantern.replication.relay.state.HomeLanes;
import lantern.replication.relay.state.PullWindow;
import lantern.replication.wan.Wan;
import lantern.sim.CountedUse;

/** Two relays of one home with one lane, and no consensus. The reader's disk can misbehave. */
public final class Pair {
  private static final Region HOME = new Region("lisbon");
  private static final LaneId LANE = new LaneId(HOME, 0);
  private static final ReplicaId WRITER = new ReplicaId("lisbon-1");
  private static final ReplicaId READER = new ReplicaId("lisbon-2");

  final MemoryLog written = new MemoryLog();
  final MemoryLog read = new MemoryLog();
  final List<Entry> repairs = new ArrayList<>();
  boolean readerHasRoom = true;
  OptionalLong damagedPosition = OptionalLong.empty();
  long appliedThrough;
  long expiredThrough;
  long bytesToReader;

  private final Map<ReplicaId, Relay> relays = new LinkedHashMap<>();
  private final Map<ReplicaId, Health> healths = new LinkedHashMap<>();
  private final Queue<Runnable> inFlight = new ArrayDeque<>();
  private long nowNanos = -1_000_000_000L;

  public Pair() {
    var topology = new Topology(new LinkedHashMap<>(Map.of(HOME, List.of(WRITER, READER))), 1);
    for (var id : List.of(WRITER, READER)) {
      var lane = new Lane(LANE, id.equals(WRITER) ? written : faulty(read), idleIndex());
      Network network = (peer, service) -> dial(id, peer, service);
      var health = new Health(id, topology, List.of(), network, new CountedUse(), nowNanos);
      healths.put(id, health);
      relays.put(
          id,
          new Relay(
              id,
              topology,
              new Levels(Levels.Release.THIS, Levels.Folder.NONE),
              Map.of(LANE, lane),
              new Leaderless(),
              network,
              new Wan(id, topology, null, new SplittableRandom(1), nowNanos),
              health,
              () -> Room.PLENTY,
              new PullWindow.Reserve(64 << 20, 8 << 20),
              new SplittableRandom(1),
              nowNanos));
      health.copies().deliverTo(relays.get(id));
    }
  }

  public static Entry after(Entry previous, int bodyBytes) {
    return after(previous, bodyBytes, 0);
  }

  private static Entry after(Entry previous, int bodyBytes, long expiredThrough) {
    var stamp = new Entry.Stamp(new Epoch(7), 1, 0, previous.position(), 0, expiredThrough);
    return previous.next(Entry.Kind.BATCH, stamp, 1, new byte[bodyBytes]);
  }

  public void publish(int entries, int bodyBytes) {
    for (int i = 0; i < entries; i++) {
      written.append(after(written.last(), bodyBytes, expiredThrough));
      written.commit(written.last().position());
    }
  }

  public boolean isLevel() {
    return read.last().logId().equals(written.last().logId());
  }

  public void run(int millis) {
    for (int step = 0; step < millis; step++) {
      nowNanos += 1_000_000;
      while (!inFlight.isEmpty()) inFlight.remove().run();
      healths.values().forEach(health -> health.turn(nowNanos));
      relays.values().forEach(relay -> relay.turn(nowNanos));
    }
  }

  /** Sends the writer a message on a link of its own. */
  public void inject(byte[] message) {
    var link = dial(READER, WRITER, Service.RELAY);
    run(1);
    link.send(message, nowNanos);
    run(1);
    link.close();
  }

  private Link dial(ReplicaId from, ReplicaId to, Service service) {
    var near = new End(from, to, service);
    near.other = new End(to, from, service);
    near.other.other = near;
    near.link.ping(nowNanos);
    return near.link;
  }

  private LaneLog faulty(LaneLog log) {
    return (LaneLog)
        Proxy.newProxyInstance(
            LaneLog.class.getClassLoader(),
            new Class<?>[] {LaneLog.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "canAppend" -> readerHasRoom;
                  case "damagedPosition" -> damagedPosition;
                  case "repair" -> {
                    for (var entry : (List<?>) arguments[1]) repairs.add((Entry) entry);
                    damagedPosition = OptionalLong.empty();
                    yield null;
                  }
                  default -> method.invoke(log, arguments);
                });
  }

  /** It stays where the test puts it. */
  private LaneIndex idleIndex() {
    return (LaneIndex)
        Proxy.newProxyInstance(
            LaneIndex.class.getClassLoader(),
            new Class<?>[] {LaneIndex.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "appliedThrough" -> appliedThrough;
                  case "isWhole",
                      "isReplayingExpired",
                      "lacksItsStart",
                      "hasGivenUpItsStart",
                      "mayStartOver" ->
                      false;
                  case "wholeAtPosition", "expiredThrough" -> 0L;
                  default -> null;
                });
  }

  private static final class Leaderless implements HomeLanes, Mandates {
    @Override
    public Supplier<HomeSettings> settingsIn(Lane copy) {
      return () -> HomeSettings.NONE;
    }

    @Override
    public boolean hasBranchedAway(LaneId lane, ReplicaId neighbour) {
      return false;
    }

    @Override
    public boolean branchesAway(LaneId lane, Entry entry) {
      return false;
    }

    @Override
    public boolean withholds(LaneId lane, long nowNanos) {
      return false;
    }

    @Override
    public boolean runsApart() {
      return false;
    }

    @Override
    public boolean areMostVoters(Predicate<ReplicaId> replicas) {
      return true;
    }

    @Override
    public boolean isVoter(ReplicaId replica) {
      return true;
    }

    @Override
    public Duration maxHold() {
      return Duration.ofMinutes(30);
    }

    @Override
    public Mandates mandates() {
      return this;
    }

    @Override
    public Mandate own(int lane) {
      return new Mandate(1, 1, Lineage.NONE);
    }

    @Override
    public ShownLife ownLife() {
      return ShownLife.FIRST;
    }

    @Override
    public boolean refuses(ReplicaId speaker, ShownLife life) {
      return false;
    }

    @Override
    public void hear(ReplicaId speaker, int lane, Mandate earlier, Mandate latest) {}

    @Override
    public int reportedVoters(LaneId lane) {
      return 0;
    }

    @Override
    public void recallVoters(LaneId lane, int count) {}

    @Override
    public boolean accepts(ReplicaId speaker, int lane, Mandate mandate) {
      return true;
    }

    @Override
    public Lineage lineageOf(Lane copy) {
      return Lineage.NONE;
    }

    @Override
    public boolean contradicts(Lane copy, Entry first, Entry configuration) {
      return false;
    }

    @Override
    public boolean isRival(LaneId lane, ReplicaId neighbour) {
      return false;
    }

    @Override
    public boolean mayInstall(LaneId lane, ReplicaId from, Entry first, Entry configuration) {
      return true;
    }

    @Override
    public boolean wantsCatchUp(LaneId lane) {
      return true;
    }

    @Override
    public boolean leads(LaneId lane) {
      return false;
    }

    @Override
    public void dispute(LaneId lane, LogId theirs, long nowNanos) {}

    @Override
    public void heard(
        Region region,
        LaneId lane,
        LogId shown,
        RegionRoom room,
        ReportTimes times,
        long nowNanos) {}

    @Override
    public void heardOfEpoch(LaneId lane, LogId shown) {}

    @Override
    public void noteOwnRoom(RegionRoom room) {}
  }

  private final class End implements Pipe {
    final ReplicaId owner;
    final ReplicaId peer;
    final Service service;
    final Link link = new Link(this);
    End other = this;
    long heardAtNanos = nowNanos;
    boolean closed;

    End(ReplicaId owner, ReplicaId peer, Service service) {
      this.service = service;
      this.owner = owner;
      this.peer = peer;
    }

    @Override
    public ReplicaId peer() {
      return peer;
    }

    @Override
    public void send(byte[] head, byte[] body) {
      if (peer.equals(READER)) bytesToReader += body.length;
      byte[] frame = ByteBuffer.allocate(head.length + body.length).put(head).put(body).array();
      inFlight.add(() -> other.receive(frame));
    }

    private void receive(byte[] frame) {
      if (closed) return;
      heardAtNanos = nowNanos;
      var health = healths.get(owner);
      var mesh = service == Service.CONTROL ? health.control() : health.bulk();
      link.deliver(frame, service == Service.RELAY ? relays.get(owner) : mesh, nowNanos);
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public long heardAtNanos() {
      return heardAtNanos;
    }

    @Override
    public void close() {
      closed = true;
      other.closed = true;
    }

    @Override
    public boolean isClosed() {
      return closed;
    }
  }
}
