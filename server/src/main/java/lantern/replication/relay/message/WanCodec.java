package lantern.replication.relay.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Checksum;
import lantern.base.log.Entry;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;
import lantern.replication.history.Mandate;
import lantern.replication.plan.Split;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.message.WanMessage.Head;
import lantern.replication.relay.message.WanMessage.Order;
import lantern.replication.relay.message.WanMessage.Piece;
import lantern.replication.relay.message.WanMessage.Progress;
import lantern.replication.relay.message.WanMessage.Report;
import lantern.replication.relay.message.WanMessage.Request;
import lantern.replication.relay.message.WanMessage.Served;
import lantern.replication.relay.message.WanMessage.Shedding;
import lantern.replication.relay.message.WanMessage.Stop;
import lantern.replication.relay.message.WanMessage.Verdict;
import lantern.replication.relay.message.WanMessage.Watermark;
import lantern.replication.wan.Priority;
import lantern.replication.wan.Wan;
import lantern.replication.wan.WanLink;

/** The format of the relay's messages between regions. Each is led by its lane's key. */
public final class WanCodec {
  /** The most in one request, so that it fits a datagram. */
  public static final int MAX_RANGES = 128;

  /** The most that a piece takes beside its bytes. */
  public static final int PIECE_OVERHEAD_BYTES = 22;

  /** The order is part of the format. */
  private enum Tag {
    REPORT,
    ORDER,
    REQUEST,
    ADVERT,
    PIECE,
    PROGRESS,
    SERVED,
    HEAD
  }

  private static final Tag[] TAGS = Tag.values();

  private final int laneKey;

  public WanCodec(LaneId lane) {
    this.laneKey = keyOf(lane);
  }

  /** Shorter than the lane's name, and like it the same whatever else a config file lists. */
  public static int keyOf(LaneId lane) {
    byte[] name = lane.toString().getBytes(UTF_8);
    return Checksum.of(name, 0, name.length);
  }

  public void send(WanLink link, WanMessage message, long nowNanos) {
    send(link, Priority.CONTROL, message, nowNanos);
  }

  public void send(WanLink link, Priority priority, WanMessage message, long nowNanos) {
    link.send(Wan.User.RELAY, priority, write(message), nowNanos);
  }

  public byte[] write(WanMessage message) {
    int size = message instanceof Piece piece ? PIECE_OVERHEAD_BYTES + piece.length() : 0;
    var out = new WireWriter(size + 96).int32(laneKey);
    return (switch (message) {
          case Report m -> write(out.choice(Tag.REPORT), m);
          case Order m -> write(out.choice(Tag.ORDER), m);
          case Request m -> write(out.choice(Tag.REQUEST), m);
          case Advert m -> write(out.choice(Tag.ADVERT), m);
          case Piece m -> write(out.choice(Tag.PIECE), m);
          case Progress m -> write(out.choice(Tag.PROGRESS), m);
          case Head m -> write(out.choice(Tag.HEAD), m);
          case Served m -> out.choice(Tag.SERVED).number(m.series()).number(m.throughNumber());
        })
        .toBytes();
  }

  /** Reads what follows the lane's key. */
  public static WanMessage read(WireReader in) {
    return switch (in.choice(TAGS)) {
      case REPORT ->
          new Report(id(in), in.flag(), RelayCodec.bulletins(in), in.hasMore() && in.flag());
      case ORDER ->
          new Order(
              id(in),
              in.logId(),
              offset(in),
              in.choice(Stop.values()),
              in.count(),
              rate(in),
              in.hasMore() && in.flag(),
              in.hasMore() ? in.below(1 << Split.STRIPES) : 0,
              leftAhead(in),
              in.hasMore() ? id(in) : 0);
      case REQUEST ->
          new Request(
              id(in), in.count(), ranges(in), in.hasMore() ? in.below(Split.STRIPES + 1) : 0);
      case ADVERT ->
          new Advert(
              RelayCodec.optionalReplica(in),
              in.flag(),
              RelayCodec.side(in),
              new Epoch(in.int64()),
              head(in),
              rate(in),
              span(in),
              RelayCodec.path(in),
              RelayCodec.bulletins(in),
              in.hasMore() ? in.list(() -> new ReplicaId(in.text())) : List.of(),
              in.hasMore() ? in.count() : 0,
              in.hasMore() ? Mandate.read(in) : null);
      case PIECE -> piece(in);
      case PROGRESS ->
          new Progress(
              id(in),
              in.choice(Verdict.values()),
              offset(in),
              in.flag() ? offset(in) : Offsets.END,
              in.count(),
              in.flag() ? new Watermark(in.logId(), in.int64()) : null,
              span(in),
              span(in),
              in.hasMore() ? in.choice(Shedding.values()) : Shedding.NOBODY,
              leftAhead(in));
      case HEAD -> head(in);
      case SERVED -> new Served(id(in), in.count());
    };
  }

  private static WireWriter write(WireWriter out, Report m) {
    RelayCodec.write(out.number(m.subscription()).flag(m.wantsHeads()), m.bulletins());
    return m.wantsStandIn() ? out.flag(true) : out;
  }

  private static WireWriter write(WireWriter out, Order m) {
    out.number(m.subscription()).logId(m.mark()).number(m.from()).choice(m.stop());
    out.number(m.creditBytes()).number(m.skipRate());
    if (m.stripesToLeave() == 0 && m.left().equals(LeftAhead.NONE) && m.succeeds() == 0)
      return m.mayBeShed() ? out.flag(true) : out;
    write(out.flag(m.mayBeShed()).number(m.stripesToLeave()), m.left());
    return m.succeeds() == 0 ? out : out.number(m.succeeds());
  }

  private static WireWriter write(WireWriter out, Request m) {
    write(out.number(m.series()).number(m.number()), m.ranges());
    return m.stripes() == 0 ? out : out.number(m.stripes());
  }

  private static WireWriter write(WireWriter out, LeftAhead left) {
    left.untilPositions().forEach(out::number);
    return out;
  }

  private static LeftAhead leftAhead(WireReader in) {
    if (!in.hasMore()) return LeftAhead.NONE;
    return new LeftAhead(Stream.generate(in::count).limit(Split.STRIPES).toList());
  }

  private static WireWriter write(WireWriter out, Advert m) {
    RelayCodec.write(RelayCodec.write(out, m.puller()).flag(m.serves()), m.side());
    write(out.int64(m.epoch().value()), m.head()).number(m.rate()).number(m.unfedNanos());
    RelayCodec.write(out, m.path());
    RelayCodec.write(out, m.bulletins());
    if (m.lost().isEmpty() && m.expiredThrough() == 0 && m.mandate() == null) return out;
    out.list(m.lost(), id -> out.text(id.name())).number(m.expiredThrough());
    if (m.mandate() instanceof Mandate mandate) mandate.write(out);
    return out;
  }

  private static WireWriter write(WireWriter out, Head m) {
    return out.number(m.position()).number(m.clockMillis()).number(m.beatNanos());
  }

  private static Head head(WireReader in) {
    return new Head(in.count(), in.count(), span(in));
  }

  private static WireWriter write(WireWriter out, Progress m) {
    out.number(m.subscription()).choice(m.verdict()).number(m.next());
    out.flag(m.fence() != Offsets.END);
    if (m.fence() != Offsets.END) out.number(m.fence());
    var watermark = m.watermark();
    out.number(m.passedBytes()).flag(watermark != null);
    if (watermark != null) out.logId(watermark.mark()).int64(watermark.asOfNanos());
    out.number(m.unfedNanos()).number(m.beatNanos());
    if (!m.left().equals(LeftAhead.NONE)) return write(out.choice(m.shedding()), m.left());
    return m.shedding() == Shedding.NOBODY ? out : out.choice(m.shedding());
  }

  /** Each offset is given as its distance from the one before. */
  static WireWriter write(WireWriter out, List<Range> ranges) {
    long at = 0;
    out.number(ranges.size());
    for (var range : ranges) {
      out.number(range.from() - at).number(range.until() - range.from());
      at = range.until();
    }
    return out;
  }

  static List<Range> ranges(WireReader in) {
    var ranges = new ArrayList<Range>();
    long at = 0;
    for (int left = in.below(MAX_RANGES + 1); left > 0; left--) {
      long from = Math.min(Offsets.END, at + offset(in));
      at = Math.min(Offsets.END, from + offset(in));
      ranges.add(new Range(from, at));
    }
    return ranges;
  }

  static WireWriter write(WireWriter out, Piece m) {
    out.number(m.tag()).number(m.offset()).number(m.entryBytes());
    return out.bytes(m.source(), m.start(), m.length());
  }

  static Piece piece(WireReader in) {
    int tag = id(in);
    long offset = offset(in);
    int entryBytes = in.below(Entry.MAX_BYTES + 1);
    byte[] bytes = in.bytes();
    if (bytes.length == 0 || Offsets.inEntry(offset) + bytes.length > entryBytes) {
      throw new WireReader.Malformed("a piece does not fit its entry");
    }
    return new Piece(tag, offset, entryBytes, bytes, 0, bytes.length);
  }

  private static int id(WireReader in) {
    return in.below(Integer.MAX_VALUE);
  }

  static long offset(WireReader in) {
    return Math.min(in.count(), Offsets.END);
  }

  private static long rate(WireReader in) {
    return Math.min(in.count(), Integer.MAX_VALUE);
  }

  private static long span(WireReader in) {
    return RelayCodec.span(in);
  }
}
