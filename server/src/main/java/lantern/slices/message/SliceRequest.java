package lantern.slices.message;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import lantern.base.admission.Draft;
import lantern.base.admission.PublishCodec;
import lantern.base.batch.TopicDigest;
import lantern.base.cluster.LaneId;
import lantern.base.log.LogId;
import lantern.base.log.Testimony;
import lantern.base.meter.Refusals.Refused;
import lantern.base.meter.Usage;
import lantern.base.peer.TestimonyCodec;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.seal.SealQuestion;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import org.jspecify.annotations.Nullable;

/** What a gateway says to a replica. It never returns to a link that it has stopped using. */
public sealed interface SliceRequest extends SliceMessage {
  /**
   * This is the replica that the gateway uses. Repeated, to keep the link alive.
   *
   * @param undatedAgoNanos since a client last used a token with no {@code iat}, if any has
   */
  record Attach(Census census, SliceConsumer consumer, OptionalLong undatedAgoNanos)
      implements SliceRequest {}

  /**
   * This replica is a spare, or has been left and can drop the gateway's filter. Also repeated.
   *
   * @param wasCrowded it was left only to even out the load
   * @param polls it needs a status only in answer to this, or when there is news. A consumer of
   *     0.5.0 needs every one.
   */
  record StandBy(SliceConsumer consumer, boolean wasCrowded, boolean polls)
      implements SliceRequest {}

  /** A storm brings these by the thousand, so they wait their turn behind the slices. */
  sealed interface DeferredRequest extends SliceRequest {}

  /** Changes the gateway's filter. */
  record Filter(Verb verb, LaneId lane, List<TopicDigest> topics) implements DeferredRequest {}

  enum Verb {
    /** Adds topics that the gateway had on its last replica, before the lane's {@link Follow}. */
    RESUME,
    /**
     * Adds topics. Each is answered once, by a {@link SliceReply.Head} or a {@link
     * SliceReply.NoHead}.
     */
    WATCH,
    UNWATCH
  }

  /**
   * Starts a lane's stream.
   *
   * @param after the gateway's position. Null to start at the replica's.
   * @param epochAgeNanos that position's epoch began at least this long ago
   * @param isUnheard nothing says that the home was ever heard in that epoch
   */
  record Follow(LaneId lane, @Nullable LogId after, long epochAgeNanos, boolean isUnheard)
      implements SliceRequest {}

  /**
   * The gateway has room for this many more bytes: at first, and as it unpacks what it was sent.
   */
  record Credit(long sliceBytes, long pageBytes) implements SliceRequest {}

  /**
   * A {@link Topics.Read}, whose topic is checked and hashed only when its turn comes.
   *
   * @param isUrgent it passes other reads, and its page needs no credit
   * @param arrivedNanos on the replica's clock
   */
  record Read(
      long id,
      String topic,
      Cursor after,
      int maxEvents,
      int maxBytes,
      boolean underWay,
      int user,
      int connection,
      boolean isUrgent,
      OptionalLong arrivedNanos,
      boolean takesKept,
      boolean wantsTimes)
      implements DeferredRequest {
    public Read(long id, Topics.Read read, boolean isUrgent) {
      this(
          id,
          read.topic().name(),
          read.after(),
          read.maxEvents(),
          read.maxBytes(),
          read.underWay(),
          read.asker().user().hashCode(),
          read.asker().connection().hashCode(),
          isUrgent,
          read.arrivedNanos(),
          read.takesKept(),
          read.wantsTimes());
    }

    public Optional<Topics.Read> parse() {
      var asker = new Topics.Asker(user, connection);
      return Topic.parseOrPart(topic)
          .map(
              it ->
                  new Topics.Read(
                      it,
                      after,
                      maxEvents,
                      maxBytes,
                      underWay,
                      asker,
                      arrivedNanos,
                      takesKept,
                      wantsTimes));
    }
  }

  /**
   * @param askedAtNanos on the replica's clock, so that its time limits run from the client's call
   */
  record Publish(long id, long askedAtNanos, List<Draft> drafts) implements SliceRequest {}

  record AskSeals(SealQuestion question) implements SliceRequest {}

  /** For the lane's home. It gets no answer. */
  record Testify(LaneId lane, Testimony testimony) implements SliceRequest {}

  /** See {@link Topics#holdForReplay}. It gets no answer, and release 0.8.0 skips it. */
  record Hold(LaneId lane) implements SliceRequest {}

  default void writeTo(WireWriter out) {
    switch (this) {
      case Hold(LaneId lane) -> SliceMessage.write(lane, out.number(9));
      case Testify(LaneId lane, Testimony testimony) ->
          TestimonyCodec.write(testimony, SliceMessage.write(lane, out.number(8)));
      case AskSeals(SealQuestion question) -> question.write(out.number(7));
      case Attach(Census c, SliceConsumer consumer, OptionalLong undatedAgoNanos) -> {
        out.number(0).text(c.version()).text(c.configId()).number(c.uptimeMillis());
        out.number(c.connections()).number(c.subscriptions());
        out.number(c.publishes()).number(c.deliveries()).number(c.resets());
        out.int64(c.atEpochMillis()).flag(c.stopping());
        consumer.writeTo(out);
        out.list(c.refused(), it -> out.text(it.project()).text(it.limit()).number(it.count()));
        write(c.warnings(), out);
        out.text(c.machinesId()).flag(undatedAgoNanos.isPresent());
        undatedAgoNanos.ifPresent(out::number);
      }
      case StandBy(SliceConsumer consumer, boolean wasCrowded, boolean polls) -> {
        consumer.writeTo(out.number(1));
        out.flag(wasCrowded).flag(polls);
      }
      case Filter(Verb verb, LaneId lane, List<TopicDigest> topics) ->
          SliceMessage.write(lane, out.number(2).choice(verb))
              .packed(topics, it -> SliceMessage.write(it, out));
      case Follow(LaneId lane, LogId after, long epochAgeNanos, boolean isUnheard) -> {
        SliceMessage.write(lane, out.number(3)).flag(after != null);
        if (after != null) out.logId(after);
        out.number(epochAgeNanos);
        out.flag(isUnheard);
      }
      case Credit(long sliceBytes, long pageBytes) ->
          out.number(4).number(sliceBytes).number(pageBytes);
      case Read read -> {
        SliceMessage.write(read.after, out.number(5).number(read.id).text(read.topic));
        out.number(read.maxEvents).number(read.maxBytes).flag(read.underWay);
        out.int32(read.user).int32(read.connection).flag(read.isUrgent);
        read.arrivedNanos.ifPresent(out::int64);
        if (read.arrivedNanos.isPresent()) out.flag(read.takesKept).flag(read.wantsTimes);
      }
      case Publish(long id, long askedAtNanos, List<Draft> drafts) ->
          out.number(6)
              .number(id)
              .int64(askedAtNanos)
              .list(drafts, one -> PublishCodec.write(one, out));
    }
  }

  static SliceRequest readFrom(WireReader in) {
    return switch (in.kind(10)) {
      case 0 -> readAttach(in);
      case 1 -> new StandBy(SliceConsumer.readFrom(in), in.flag(), in.hasMore() && in.flag());
      case 2 ->
          new Filter(
              in.choice(Verb.values()),
              SliceMessage.readLane(in),
              in.packed(() -> SliceMessage.readDigest(in)));
      case 3 ->
          new Follow(
              SliceMessage.readLane(in), in.flag() ? in.logId() : null, in.count(), in.flag());
      case 4 -> new Credit(in.count(), in.count());
      case 5 -> readRead(in);
      case 6 -> new Publish(in.count(), in.int64(), in.list(() -> PublishCodec.readDraft(in)));
      case 7 -> new AskSeals(SealQuestion.read(in));
      case 8 -> new Testify(SliceMessage.readLane(in), TestimonyCodec.read(in));
      default -> new Hold(SliceMessage.readLane(in));
    };
  }

  /** Text from a gateway ends up in logs and on operators' terminals. */
  static String label(String text) {
    if (text.length() > 300 || text.chars().anyMatch(c -> c < ' ' || c > '~')) {
      throw new WireReader.Malformed("a label is not short, printable text");
    }
    return text;
  }

  private static Attach readAttach(WireReader in) {
    String version = label(in.text());
    String configId = label(in.text());
    long uptimeMillis = in.count();
    long connections = in.count();
    long subscriptions = in.count();
    long publishes = in.count();
    long deliveries = in.count();
    long resets = in.count();
    long atEpochMillis = in.int64();
    boolean stopping = in.flag();
    var consumer = SliceConsumer.readFrom(in);
    List<Refused> refused = in.list(() -> readRefused(in));
    return new Attach(
        new Census(
            version,
            configId,
            uptimeMillis,
            connections,
            subscriptions,
            publishes,
            deliveries,
            resets,
            atEpochMillis,
            stopping,
            refused,
            readWarnings(in),
            label(in.text())),
        consumer,
        in.hasMore() && in.flag() ? OptionalLong.of(in.count()) : OptionalLong.empty());
  }

  private static void write(Census.Warnings warnings, WireWriter out) {
    out.list(warnings.keyTroubles(), out::text);
    out.list(
        new TreeMap<>(warnings.certificateExpiries()).entrySet(),
        it -> out.text(it.getKey()).number(it.getValue()));
    out.list(warnings.shortLimits(), it -> out.text(it.limit()).number(it.used()).number(it.max()));
  }

  private static Census.Warnings readWarnings(WireReader in) {
    var keyTroubles = in.list(() -> printable(in.text()));
    var expiries = new TreeMap<String, Long>();
    for (var it : in.list(() -> Map.entry(label(in.text()), in.count())))
      expiries.put(it.getKey(), it.getValue());
    return new Census.Warnings(
        keyTroubles, expiries, in.list(() -> new Usage(label(in.text()), in.count(), in.count())));
  }

  private static String printable(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  /** A project's name is a client's text, which is not always fit for a terminal. */
  private static Refused readRefused(WireReader in) {
    return new Refused(printable(in.text()), label(in.text()), in.count());
  }

  private static Read readRead(WireReader in) {
    return new Read(
        in.count(),
        in.text(),
        SliceMessage.readCursor(in),
        Math.clamp(in.count(), 1, PAGE_MAX_EVENTS),
        Math.clamp(in.count(), 1, PAGE_MAX_BYTES),
        in.flag(),
        in.int32(),
        in.int32(),
        in.flag(),
        in.hasMore() ? OptionalLong.of(in.int64()) : OptionalLong.empty(),
        in.hasMore() && in.flag(),
        in.hasMore() && in.flag());
  }
}
