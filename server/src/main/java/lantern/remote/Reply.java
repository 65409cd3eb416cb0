package lantern.remote;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import lantern.cluster.Region;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;
import lantern.publish.Codec;
import lantern.publish.Outcome;
import lantern.topic.Cursor;
import lantern.topic.Event;
import lantern.topic.Freshness.Standing;
import lantern.topic.Topic;
import lantern.topic.Topics;

/** What a replica says to a gateway. */
sealed interface Reply extends Message {
  /**
   * @param gateways how many use this replica
   * @param standings on the replica's clock. They hold for every watch that was answered before
   *     this message, and for every head that is sent after it.
   */
  record Progress(Fitness fitness, int gateways, Map<Region, Standing> standings) implements Reply {
    /** This report with the home's present standing, if that is worse than the one it gave. */
    Optional<Progress> setBack(Region home, Standing present) {
      var given = standings.get(home);
      if (given == null || given.asOfNanos().isEmpty()) return Optional.empty();
      var asOf = present.asOfNanos();
      if (asOf.isPresent() && asOf.getAsLong() - given.asOfNanos().getAsLong() >= 0) {
        return Optional.empty();
      }
      var corrected = new LinkedHashMap<>(standings);
      corrected.put(home, present);
      return Optional.of(new Progress(fitness, gateways, corrected));
    }
  }

  /** A watched topic's head: at first, and whenever it moves with no event sent. */
  record Head(long watchId, Cursor head) implements Reply {}

  /** The replica cannot answer for the topic just now, and does not watch it. */
  record NoHead(long watchId) implements Reply {}

  /** The next event of a watched topic, in the epoch of its last head. */
  record Live(long watchId, long seq, byte[] data) implements Reply {}

  /** A {@link Topics.Page}, less the topic and the numbers, which the reader knows. */
  record Paged(long readId, Kind kind, Cursor head, List<byte[]> data) implements Reply {
    enum Kind {
      EVENTS,
      EXPIRED,
      REQUESTED,
      OTHER_EPOCH
    }

    /** The page that follows this cursor, with that head in place of the replica's. */
    Topics.Page toPage(Topic topic, Cursor after, Cursor latest) {
      var events = new Event[data.size()];
      for (int i = 0; i < events.length; i++) {
        events[i] = new Event(topic, after.seq() + 1 + i, data.get(i));
      }
      return switch (kind) {
        case EVENTS -> new Topics.Page.Events(List.of(events), latest);
        case EXPIRED -> new Topics.Page.Expired(latest);
        case REQUESTED -> new Topics.Page.Requested(latest);
        case OTHER_EPOCH -> new Topics.Page.OtherEpoch(latest);
      };
    }
  }

  record NoPage(long readId) implements Reply {}

  record Outcomes(long publishId, List<Outcome> outcomes) implements Reply {}

  static Reply to(long readId, Topics.Page page) {
    return switch (page) {
      case Topics.Page.Events(var events, var head) ->
          new Paged(readId, Paged.Kind.EVENTS, head, events.stream().map(Event::data).toList());
      case Topics.Page.Expired(var head) -> new Paged(readId, Paged.Kind.EXPIRED, head, List.of());
      case Topics.Page.Requested(var head) ->
          new Paged(readId, Paged.Kind.REQUESTED, head, List.of());
      case Topics.Page.OtherEpoch(var head) ->
          new Paged(readId, Paged.Kind.OTHER_EPOCH, head, List.of());
      case Topics.Page.Unavailable() -> new NoPage(readId);
    };
  }

  @Override
  default void writeTo(WireWriter out) {
    switch (this) {
      case Live(long id, long seq, byte[] data) -> out.number(0).number(id).number(seq).bytes(data);
      case Head(long id, Cursor head) -> Message.write(head, out.number(1).number(id));
      case NoHead(long id) -> out.number(2).number(id);
      case Paged(long id, Paged.Kind kind, Cursor head, List<byte[]> data) -> {
        Message.write(head, out.number(3).number(id).choice(kind));
        out.list(data, out::bytes);
      }
      case NoPage(long id) -> out.number(4).number(id);
      case Outcomes(long id, List<Outcome> outcomes) ->
          out.number(5).number(id).list(outcomes, outcome -> Codec.write(outcome, out));
      case Progress(Fitness fitness, int gateways, Map<Region, Standing> standings) -> {
        out.number(6).choice(fitness).number(gateways).number(standings.size());
        standings.forEach(
            (home, standing) -> {
              out.text(home.name()).flag(standing.asOfNanos().isPresent());
              standing.asOfNanos().ifPresent(out::int64);
              out.flag(standing.cutOff());
            });
      }
    }
  }

  static Reply readFrom(WireReader in) {
    return switch (in.kind(7)) {
      case 0 -> new Live(in.count(), in.count(), in.bytes());
      case 1 -> new Head(in.count(), Message.readCursor(in));
      case 2 -> new NoHead(in.count());
      case 3 ->
          new Paged(
              in.count(),
              in.choice(Paged.Kind.values()),
              Message.readCursor(in),
              in.list(in::bytes));
      case 4 -> new NoPage(in.count());
      case 5 -> new Outcomes(in.count(), in.list(() -> Codec.readOutcome(in)));
      default ->
          new Progress(in.choice(Fitness.values()), in.below(Integer.MAX_VALUE), readStandings(in));
    };
  }

  private static Map<Region, Standing> readStandings(WireReader in) {
    var standings = new LinkedHashMap<Region, Standing>();
    for (long left = in.count(); left > 0; left--) {
      standings.put(
          new Region(in.text()),
          new Standing(in.flag() ? OptionalLong.of(in.int64()) : OptionalLong.empty(), in.flag()));
    }
    return standings;
  }
}
