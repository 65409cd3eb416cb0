package lantern.replication.relay.message;

import java.util.List;
import java.util.concurrent.TimeUnit;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.RegionRoom;
import lantern.base.log.Room;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;
import lantern.replication.history.Lineage;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.message.RelayMessage.Accept;
import lantern.replication.relay.message.RelayMessage.Admitted;
import lantern.replication.relay.message.RelayMessage.Answer;
import lantern.replication.relay.message.RelayMessage.AskAdmitted;
import lantern.replication.relay.message.RelayMessage.Call;
import lantern.replication.relay.message.RelayMessage.Clear;
import lantern.replication.relay.message.RelayMessage.Credit;
import lantern.replication.relay.message.RelayMessage.End;
import lantern.replication.relay.message.RelayMessage.Entries;
import lantern.replication.relay.message.RelayMessage.Fetch;
import lantern.replication.relay.message.RelayMessage.Fetched;
import lantern.replication.relay.message.RelayMessage.Heads;
import lantern.replication.relay.message.RelayMessage.Held;
import lantern.replication.relay.message.RelayMessage.Install;
import lantern.replication.relay.message.RelayMessage.Pull;
import lantern.replication.relay.message.RelayMessage.Status;
import lantern.replication.relay.message.RelayMessage.Stop;
import lantern.replication.relay.message.WanMessage.Path;
import org.jspecify.annotations.Nullable;

/** The format of the relay's messages over streams. */
public final class RelayCodec {
  /** The order is part of the format. */
  private enum Tag {
    STATUS,
    PULL,
    CREDIT,
    STOP,
    ACCEPT,
    ENTRIES,
    HEADS,
    INSTALL,
    END,
    FETCH,
    FETCHED,
    HELD,
    CLEAR,
    CALL,
    ANSWER,
    ASK_ADMITTED,
    ADMITTED
  }

  private static final Tag[] TAGS = Tag.values();
  private static final Room[] ROOMS = Room.values();
  private static final Fitness[] FITNESSES = Fitness.values();
  private static final Claim[] CLAIMS = Claim.values();
  private static final long MAX_SPAN_NANOS = TimeUnit.DAYS.toNanos(1);

  private RelayCodec() {}

  public static byte[] write(RelayMessage message) {
    var out = new WireWriter();
    return (switch (message) {
          case Status m ->
              out.choice(Tag.STATUS)
                  .flag(m.hearsMajority())
                  .choice(m.room())
                  .list(m.lanes(), lane -> write(out, lane));
          case Clear m -> writeRegions(out.choice(Tag.CLEAR), m.from());
          case Call m -> out.choice(Tag.CALL).number(m.number());
          case Answer m -> out.choice(Tag.ANSWER).number(m.number());
          case Pull m ->
              start(out, Tag.PULL, m)
                  .number(m.id())
                  .logId(m.from())
                  .number(m.windowBytes())
                  .number(m.lastTerm());
          case Credit m ->
              start(out, Tag.CREDIT, m)
                  .number(m.id())
                  .number(m.takenBytes())
                  .number(m.windowBytes());
          case Stop m -> start(out, Tag.STOP, m).number(m.id());
          case Accept m -> start(out, Tag.ACCEPT, m).number(m.id());
          case Entries m -> write(start(out, Tag.ENTRIES, m), m);
          case Heads m -> start(out, Tag.HEADS, m).bytes(m.piece());
          case Install m ->
              start(out, Tag.INSTALL, m)
                  .number(m.wholeAtPosition())
                  .entry(m.first())
                  .entry(m.roster());
          case End m -> start(out, Tag.END, m).number(m.id()).flag(m.disputed());
          case Fetch m -> start(out, Tag.FETCH, m).logId(m.newest()).number(m.position());
          case Fetched m ->
              start(out, Tag.FETCHED, m).number(m.position()).list(m.entries(), out::entry);
          case AskAdmitted m -> start(out, Tag.ASK_ADMITTED, m);
          case Admitted m -> write(start(out, Tag.ADMITTED, m), m);
          case Held m ->
              WanCodec.write(
                  start(out, Tag.HELD, m).int64(m.epoch().value()).number(m.guard()), m.piece());
        })
        .toBytes();
  }

  public static RelayMessage read(WireReader in) {
    return switch (in.choice(TAGS)) {
      case STATUS -> new Status(in.flag(), in.choice(ROOMS), in.list(() -> laneStatus(in)));
      case CLEAR -> new Clear(regions(in));
      case CALL -> new Call(in.count());
      case ANSWER -> new Answer(in.count());
      case PULL -> new Pull(lane(in), in.number(), in.logId(), in.count(), in.count());
      case CREDIT -> new Credit(lane(in), in.number(), in.count(), in.count());
      case STOP -> new Stop(lane(in), in.number());
      case ACCEPT -> new Accept(lane(in), in.number());
      case ENTRIES ->
          new Entries(
              lane(in),
              in.list(in::entry),
              in.flag() ? new LagHistory.Point(in.count(), in.int64()) : null,
              span(in));
      case HEADS -> new Heads(lane(in), in.bytes());
      case INSTALL -> new Install(lane(in), in.count(), in.entry(), in.entry());
      case END -> new End(lane(in), in.number(), in.flag());
      case FETCH -> new Fetch(lane(in), in.logId(), in.count());
      case FETCHED -> new Fetched(lane(in), in.count(), in.list(in::entry));
      case ASK_ADMITTED -> new AskAdmitted(lane(in));
      case ADMITTED ->
          new Admitted(
              lane(in),
              new Epoch(in.int64()),
              in.count(),
              WanCodec.ranges(in),
              WanCodec.ranges(in),
              WanCodec.ranges(in));
      case HELD ->
          new Held(lane(in), new Epoch(in.int64()), WanCodec.offset(in), WanCodec.piece(in));
    };
  }

  private static WireWriter start(WireWriter out, Tag tag, RelayMessage.OfLane message) {
    return write(out.choice(tag), message.lane());
  }

  private static WireWriter write(WireWriter out, Entries m) {
    out.list(m.entries(), out::entry);
    var vouched = m.vouched();
    out.flag(vouched != null);
    if (vouched != null) out.number(vouched.position()).int64(vouched.asOfNanos());
    return out.number(m.unfedNanos());
  }

  private static WireWriter write(WireWriter out, Admitted m) {
    out.int64(m.epoch().value()).number(m.throughPosition());
    WanCodec.write(out, m.admitted());
    WanCodec.write(out, m.uncounted());
    return WanCodec.write(out, m.inherited());
  }

  private static WireWriter writeRegions(WireWriter out, List<Region> regions) {
    return out.list(regions, region -> out.text(region.name()));
  }

  private static List<Region> regions(WireReader in) {
    return in.list(() -> new Region(in.text()));
  }

  private static void write(WireWriter out, LaneStatus status) {
    write(out, status.lane())
        .logId(status.mark())
        .choice(status.fitness())
        .flag(status.hasSource());
    out.number(status.turn()).choice(status.claim());
    write(write(out, status.puller()).flag(status.disputed()), status.bulletins());
    write(out, status.piecesWith()).flag(status.isRefilling()).number(status.expiredThrough());
    var bequest = status.bequest();
    boolean isUsual =
        !status.isReplayingExpired() && status.formerEnd().equals(Lineage.NONE) && bequest == null;
    if (!status.path().equals(Path.NONE) || !isUsual) write(out, status.path());
    if (!isUsual) status.formerEnd().write(out.flag(status.isReplayingExpired()));
    if (bequest != null)
      out.text(bequest.heir().name()).text(bequest.parent().name()).number(bequest.subscription());
  }

  private static LaneStatus laneStatus(WireReader in) {
    return new LaneStatus(
        lane(in),
        in.logId(),
        in.choice(FITNESSES),
        in.flag(),
        in.below(Integer.MAX_VALUE),
        in.choice(CLAIMS),
        optionalReplica(in),
        in.flag(),
        bulletins(in),
        optionalReplica(in),
        in.flag(),
        in.count(),
        in.hasMore() ? path(in) : Path.NONE,
        in.hasMore() && in.flag(),
        in.hasMore() ? Lineage.read(in) : Lineage.NONE,
        in.hasMore() ? bequest(in) : null);
  }

  private static Bequest bequest(WireReader in) {
    return new Bequest(
        new ReplicaId(in.text()), new ReplicaId(in.text()), in.below(Integer.MAX_VALUE));
  }

  static void write(WireWriter out, Path path) {
    writeRegions(out, path.upstream()).number(path.delayNanos());
  }

  static Path path(WireReader in) {
    return new Path(regions(in), span(in));
  }

  static WireWriter write(WireWriter out, List<Bulletin> bulletins) {
    return out.list(
        bulletins,
        bulletin -> {
          out.text(bulletin.region().name()).text(bulletin.puller().name());
          write(out, bulletin.side()).logId(bulletin.mark());
          out.flag(bulletin.disputed()).flag(bulletin.room().mostAreShort());
          out.flag(bulletin.room().cannotStore()).int64(bulletin.atNanos());
          out.number(bulletin.unheardNanos());
        });
  }

  static List<Bulletin> bulletins(WireReader in) {
    return in.list(
        () ->
            new Bulletin(
                new Region(in.text()),
                new ReplicaId(in.text()),
                side(in),
                in.logId(),
                in.flag(),
                new RegionRoom(in.flag(), in.flag()),
                in.int64(),
                in.hasMore() ? span(in) : 0));
  }

  static WireWriter write(WireWriter out, Side side) {
    return out.flag(side.isMajority()).number(side.size()).text(side.least().name());
  }

  static Side side(WireReader in) {
    return new Side(in.flag(), in.below(Integer.MAX_VALUE), new ReplicaId(in.text()));
  }

  private static WireWriter write(WireWriter out, LaneId lane) {
    return out.text(lane.home().name()).number(lane.number());
  }

  private static LaneId lane(WireReader in) {
    return new LaneId(new Region(in.text()), in.below(Integer.MAX_VALUE));
  }

  static WireWriter write(WireWriter out, @Nullable ReplicaId replica) {
    return out.text(replica == null ? "" : replica.name());
  }

  static @Nullable ReplicaId optionalReplica(WireReader in) {
    String name = in.text();
    return name.isEmpty() ? null : new ReplicaId(name);
  }

  /** Bounded, so that sums of spans cannot overflow. */
  static long span(WireReader in) {
    return Math.min(in.count(), MAX_SPAN_NANOS);
  }
}
