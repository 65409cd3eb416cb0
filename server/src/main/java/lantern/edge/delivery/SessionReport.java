package lantern.edge.delivery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Where a session stood at one moment, for support staff.
 *
 * @param isStalled its client had not read what was last sent
 * @param topicCount includes those that {@code places} leaves out
 * @param lacksEarlierTopics it has left topics whose notices were dropped for room
 */
public record SessionReport(
    boolean isStalled,
    int topicCount,
    List<Place> places,
    List<Notice> notices,
    boolean lacksEarlierTopics) {
  /**
   * One subscription, watch or membership of a room.
   *
   * @param isRoster it has joined the topic's roster, and the numbers count rosters
   * @param fromSeq its cursor when it was answered, or last reset
   * @param behind how many of the home's events it has not been sent, or {@link #UNKNOWN_BEHIND}
   * @param lagNanos how old an event that it has not been sent may be, or {@link #UNKNOWN_LAG}
   */
  public record Place(
      Topic topic,
      boolean isWatch,
      boolean isRoster,
      long askedNanos,
      Epoch epoch,
      long fromSeq,
      long seq,
      long behind,
      long lagNanos) {
    public static final long UNKNOWN_LAG = -1;
    public static final long UNKNOWN_BEHIND = -1;

    static Place of(Subscription it, long nowNanos) {
      var asOfNanos = it.completeAsOfNanos();
      return new Place(
          nameOf(it),
          it instanceof ValueWatch,
          it instanceof ValueWatch watch && watch.room != null,
          it.arrivedNanos,
          it.epoch,
          Math.max(0, it.isAnswered() ? it.fromSeq : it.seq),
          Math.max(0, it.seq),
          behind(it, nowNanos),
          asOfNanos.isEmpty() ? UNKNOWN_LAG : Math.max(0, nowNanos - asOfNanos.getAsLong()));
    }

    /** Numbers count events only if no reset lies between, and the head is the home's own. */
    private static long behind(Subscription it, long nowNanos) {
      var home = it.feed.home;
      boolean isCurrent = home.status(home.asOfNanos(), null, nowNanos).state() == Frame.State.LIVE;
      boolean wasAccepted = it instanceof EventSubscription && it.isAnswered();
      return isCurrent && it.feed.hasOnlyEventsAfter(it.epoch, it.seq, wasAccepted)
          ? Math.max(0, it.feed.head() - it.seq)
          : UNKNOWN_BEHIND;
    }

    /** The topic that the client named. */
    static Topic nameOf(Subscription it) {
      return it instanceof ValueWatch watch && watch.room != null ? watch.room : it.feed.topic;
    }

    long heapBytes() {
      return 192 + 3L * topic.name().length();
    }
  }

  /** See {@link Notices}. */
  public sealed interface Notice {
    /** As the client wrote it, so it may be no valid name. */
    @Nullable String topic();

    long heapBytes();
  }

  /** A subscription ended there, or was reset from there. */
  public record Left(Place place, long atNanos) implements Notice {
    @Override
    public String topic() {
      return place.topic.name();
    }

    @Override
    public long heapBytes() {
      return 32 + place.heapBytes();
    }
  }

  /** The client was sent an error, a reset or a new status. */
  public record Told(Frame frame, long atNanos) implements Notice {
    @Override
    public @Nullable String topic() {
      if (frame instanceof Frame.Reset it) return it.topic().name();
      return frame instanceof Frame.Failure it ? it.topic() : null;
    }

    @Override
    public long heapBytes() {
      long messageBytes = frame instanceof Frame.Failure it ? 2L * it.message().length() : 0;
      return 96 + messageBytes + (topic() instanceof String name ? 128 + 2L * name.length() : 0);
    }
  }

  /** What it takes once it alone keeps its topics. */
  public long heapBytes() {
    long bytes = 96;
    for (Place place : places) bytes += place.heapBytes();
    for (Notice notice : notices) bytes += notice.heapBytes();
    return bytes;
  }

  static List<Place> placesOf(Collection<Subscription> subscriptions, long nowNanos) {
    var places = new ArrayList<Place>(subscriptions.size());
    for (Subscription one : subscriptions) places.add(Place.of(one, nowNanos));
    return places;
  }
}
