package lantern.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.cluster.ReplicaId;
import lantern.cluster.Topology;
import lantern.log.Lane;
import lantern.peer.Channel;
import lantern.peer.Endpoint;
import lantern.peer.Link;
import lantern.peer.Mesh;
import lantern.peer.Network;
import lantern.peer.Service;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The one view of this replica's health and its neighbours', for consensus, publishing and the
 * relay. Any bytes on either link to a neighbour show that it lives, so a heartbeat is sent only
 * when there is nothing else to send, or this replica's health has changed.
 */
public final class Health implements Endpoint {
  private static final System.Logger LOG = System.getLogger(Health.class.getName());
  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

  /** Just over the time between a lane's no-op entries, which then serve in its place. */
  private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(110);

  /** A puller that hears too few stops at the first, before it is replaced at the second. */
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(240);

  private static final long SILENT_NANOS = MILLISECONDS.toNanos(400);

  /**
   * @param lostNanos to stalls, lately; 0 if its disk hangs, which sets no standard for the others
   */
  private record Heartbeat(boolean isBusy, long lostNanos) {
    static final Heartbeat WELL = new Heartbeat(false, 0);

    static Heartbeat read(WireReader in) {
      return new Heartbeat(in.flag(), in.count());
    }

    byte[] encode() {
      return new WireWriter().flag(isBusy).number(lostNanos).toBytes();
    }
  }

  private static final class Neighbour {
    Heartbeat said = Heartbeat.WELL;

    @Nullable Link toldOn;
  }

  private final Mesh control;
  private final Mesh bulk;
  private final Channel heartbeats;
  private final Channel consensus;
  private final Channel publishes;
  private final Channel copies;
  private final Channel routing;
  private final Vitals vitals;
  private final Map<ReplicaId, Neighbour> neighbours = new LinkedHashMap<>();
  private Heartbeat told = Heartbeat.WELL;
  private boolean isStarting = true;
  private boolean mostAreBusy;
  private boolean mayBeSplit;
  private boolean wasSick;
  private int heard;
  private long version;
  private long tickAtNanos;

  public Health(
      ReplicaId self, Topology topology, List<Lane> lanes, Network network, long nowNanos) {
    var ids = topology.neighbours(self);
    ids.forEach(id -> neighbours.put(id, new Neighbour()));
    control = new Mesh(self, ids, network, Service.CONTROL, this::graceNanos, nowNanos);
    heartbeats = control.openChannel();
    heartbeats.deliverTo(this);
    consensus = control.openChannel();
    routing = control.openChannel();
    bulk = new Mesh(self, ids, network, Service.BULK, this::graceNanos, nowNanos);
    publishes = bulk.openChannel();
    copies = bulk.openChannel();
    var region = topology.regionOf(self);
    var homeLanes = lanes.stream().filter(lane -> lane.id().home().equals(region)).toList();
    vitals = new Vitals(new DiskWatch(homeLanes, lanes), nowNanos);
    tickAtNanos = nowNanos;
  }

  /** The connections that carry heartbeats and consensus, which never queue behind other data. */
  public Mesh control() {
    return control;
  }

  /** The connections that carry publishes and copies of lanes. */
  public Mesh bulk() {
    return bulk;
  }

  public Channel consensus() {
    return consensus;
  }

  public Channel publishes() {
    return publishes;
  }

  public Channel copies() {
    return copies;
  }

  public Channel routing() {
    return routing;
  }

  /** Until now the replica was starting, and its stalls were no sign of sickness. */
  public void started() {
    isStarting = false;
  }

  /** The core thread has run for this long since the last turn began. Busy is not sick. */
  public void worked(long cpuNanos) {
    vitals.worked(cpuNanos);
  }

  /** Why this replica should hold no duty that a neighbour can take. */
  public Stall sickness() {
    return vitals.sickness();
  }

  /** It is sick, no neighbour has said that it stalled too, and there is one to do its work. */
  public boolean isSick(long nowNanos) {
    return heard > 0 && vitals.isSurelySick(nowNanos);
  }

  public boolean isDiskHung() {
    return vitals.stall() == Stall.HUNG_DISK;
  }

  /** It has been heard too lately to be given up. */
  public boolean isHeard(ReplicaId id, long nowNanos) {
    return silenceNanos(id, nowNanos) <= SILENT_NANOS + graceNanos(nowNanos);
  }

  /** Grows whenever the answers here change, so that a caller need not wait for its own timer. */
  public long version() {
    return version;
  }

  /**
   * More neighbours have just gone quiet than are left on this side, so they may carry on alone.
   */
  public boolean mayBeSplit() {
    return mayBeSplit;
  }

  /**
   * How much longer than usual a neighbour must be silent to count as gone. Silence proves little
   * while this replica is too busy to listen, or most of the region too busy to speak.
   */
  public long graceNanos(long nowNanos) {
    boolean isBusy = mostAreBusy || vitals.isBusy();
    return vitals.pauseNanos(nowNanos) + (isBusy ? Vitals.MAX_SLACK_NANOS : vitals.slackNanos());
  }

  /** How late this replica's turns may come. Other regions are told, and wait that much longer. */
  public long slackNanos() {
    return vitals.slackNanos();
  }

  /** How far a pause that has only just ended outlasted the slack that others had been told. */
  public long overrunNanos(long nowNanos) {
    return vitals.overrunNanos(nowNanos);
  }

  @Override
  public void receive(Link link, WireReader message, long nowNanos) {
    var neighbour = neighbours.get(link.peer());
    if (neighbour != null) neighbour.said = Heartbeat.read(message);
  }

  /** Call it first in every turn, since it times the gaps between them. */
  @Override
  public long turn(long nowNanos) {
    vitals.turned(nowNanos);
    control.turn(nowNanos);
    bulk.turn(nowNanos);
    if (nowNanos >= tickAtNanos) {
      tickAtNanos = (Math.floorDiv(nowNanos, TICK_NANOS) + 1) * TICK_NANOS;
      listen(nowNanos);
      speak(nowNanos);
      log(nowNanos);
    }
    return tickAtNanos;
  }

  private void listen(long nowNanos) {
    long graceNanos = graceNanos(nowNanos);
    int prompt = 0;
    int overdue = 0;
    int nowHeard = 0;
    long[] lostNanos = new long[neighbours.size() + 1];
    int busy = 0;
    for (var entry : neighbours.entrySet()) {
      long silenceNanos = silenceNanos(entry.getKey(), nowNanos);
      if (silenceNanos == Long.MAX_VALUE) continue;
      if (silenceNanos > OVERDUE_NANOS + graceNanos) overdue++;
      else prompt++;
      if (silenceNanos > SILENT_NANOS + graceNanos) continue;
      var said = entry.getValue().said;
      lostNanos[nowHeard++] = said.lostNanos;
      if (said.isBusy) busy++;
    }
    boolean isOutnumbered = overdue > prompt + 1;
    if (nowHeard != heard || isOutnumbered != mayBeSplit) version++;
    heard = nowHeard;
    mayBeSplit = isOutnumbered;
    mostAreBusy = 2 * busy > heard;
    Arrays.sort(lostNanos, 0, heard);
    var sickness = vitals.sickness();
    vitals.timeDisk(nowNanos);
    vitals.judge(isStarting ? Long.MAX_VALUE : lostNanos[heard / 2], nowNanos);
    if (vitals.sickness() != sickness) version++;
  }

  /** The largest number if there is no connection. */
  private long silenceNanos(ReplicaId id, long nowNanos) {
    var link = heartbeats.link(id);
    var other = copies.link(id);
    if (link == null) return Long.MAX_VALUE;
    return Math.min(
        link.silenceNanos(nowNanos), (other == null ? link : other).silenceNanos(nowNanos));
  }

  private void speak(long nowNanos) {
    var own = new Heartbeat(vitals.isBusy(), isDiskHung() ? 0 : vitals.roundedLostNanos());
    boolean isNews = !own.equals(told);

    told = own;
    for (var entry : neighbours.entrySet()) {
      var link = heartbeats.link(entry.getKey());
      if (link == null) continue;
      var other = copies.link(entry.getKey());
      long idleNanos =
          Math.min(link.idleNanos(nowNanos), (other == null ? link : other).idleNanos(nowNanos));
      if (isNews || idleNanos >= HEARTBEAT_NANOS || !link.equals(entry.getValue().toldOn)) {
        link.send(own.encode(), nowNanos);
        entry.getValue().toldOn = link;
      }
    }
  }

  private void log(long nowNanos) {
    if (wasSick == isSick(nowNanos)) return;
    wasSick = !wasSick;
    if (wasSick) LOG.log(System.Logger.Level.WARNING, "sick: {0}", sickness().advice());
    else LOG.log(System.Logger.Level.INFO, "well again; taking duties back one at a time");
  }
}
