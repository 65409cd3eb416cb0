package lantern.base.topic;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import lantern.base.cluster.LaneId;
import org.jspecify.annotations.Nullable;

/**
 * All that a gateway may ask of the stored events. Safe on any thread; nothing waits for a disk,
 * provided that {@link #fetch} comes first.
 */
public interface Topics {
  /** The latest event here. Empty while this replica cannot answer for the topic's lane. */
  Optional<Cursor> head(Topic topic);

  /**
   * An earlier epoch than the head's, after which the topic is known to have had no event or reset.
   * {@link Epoch#NONE} if it has had one in the head's epoch, or may have.
   */
  default Epoch quietSince(Topic topic, Cursor head) {
    return Epoch.NONE;
  }

  /**
   * Reads the events that follow a cursor, at least one if there is any. {@code answer} is called
   * once, on any thread, perhaps before this returns.
   */
  void read(Read read, Consumer<Page> answer);

  /**
   * Whether {@link #head} and {@link Tap#watch} can answer for the topic now. If not, its head is
   * being fetched, by a gateway from a replica or by a replica from its disk, and {@code then} runs
   * once, on any thread, when it is worth calling this again. If no fetch can be started, this is
   * true and they answer with nothing.
   */
  default boolean fetch(Topic topic, Runnable then) {
    return true;
  }

  /** The same for a client, so that a source whose room for topics is short can share it out. */
  default boolean fetchFor(@Nullable String user, Topic topic, Runnable then) {
    return fetch(topic, then);
  }

  /**
   * Says that pages of this many more bytes, or fewer, wait only for the reader to send them. While
   * many do, further answers may be held back.
   */
  default void backlog(long moreBytes) {}

  /**
   * Says that a replay of the topic has yet to end. Its lane then keeps expired events for a while,
   * as it does when they are read. Say it again every few seconds.
   */
  default void holdForReplay(Topic topic) {}

  /** Reads for one gateway, which is given {@link Page.Packed} in place of events. Any thread. */
  interface Reader {
    /** As {@link Topics#read}. */
    void read(Read read, Consumer<Answer> answer);

    /** Call it once for each answer. While too many bytes are unreleased, further reads wait. */
    void release(Answer answer);

    /** As {@link Topics#holdForReplay}. A lane that is not kept here is ignored. */
    void holdForReplay(LaneId lane);

    /** Reads that still wait are never answered. */
    void close();
  }

  /** Opens a live feed. {@code sink} is called on one thread at a time and must not block. */
  Tap tap(Consumer<List<Change>> sink);

  /**
   * @param underWay this continues a replay, which may finish on events that have just expired
   * @param arrivedNanos when the client brought the cursor, if that was before now. It has expired
   *     only if it had then, so no wait or retry ages it.
   * @param takesKept this is for a watcher, who may be given a kept value that has expired
   * @param wantsTimes its events get their times, which takes a second look at each batch
   */
  record Read(
      Topic topic,
      Cursor after,
      int maxEvents,
      int maxBytes,
      boolean underWay,
      Asker asker,
      OptionalLong arrivedNanos,
      boolean takesKept,
      boolean wantsTimes) {
    public Read(
        Topic topic,
        Cursor after,
        int maxEvents,
        int maxBytes,
        boolean underWay,
        Asker asker,
        OptionalLong arrivedNanos) {
      this(topic, after, maxEvents, maxBytes, underWay, asker, arrivedNanos, false, false);
    }

    public Read(
        Topic topic, Cursor after, int maxEvents, int maxBytes, boolean underWay, Asker asker) {
      this(topic, after, maxEvents, maxBytes, underWay, asker, OptionalLong.empty());
    }

    public Read(Topic topic, Cursor after, int maxEvents, int maxBytes, boolean underWay) {
      this(topic, after, maxEvents, maxBytes, underWay, Asker.ANYONE);
    }

    public Read withLimits(int events, int bytes) {
      return new Read(
          topic, after, events, bytes, underWay, asker, arrivedNanos, takesKept, wantsTimes);
    }

    public Read arrivedAt(long nanos) {
      return new Read(
          topic,
          after,
          maxEvents,
          maxBytes,
          underWay,
          asker,
          OptionalLong.of(nanos),
          takesKept,
          wantsTimes);
    }

    public Read takingKept() {
      return new Read(
          topic, after, maxEvents, maxBytes, underWay, asker, arrivedNanos, true, wantsTimes);
    }

    public Read wantingTimes() {
      return new Read(
          topic, after, maxEvents, maxBytes, underWay, asker, arrivedNanos, takesKept, true);
    }

    /** The same read, from another number of its epoch. */
    public Read afterSeq(long seq) {
      var cursor = new Cursor(after.epoch(), seq);
      return new Read(
          topic, cursor, maxEvents, maxBytes, underWay, asker, arrivedNanos, takesKept, wantsTimes);
    }

    /**
     * The answer, if it takes no event to give it.
     *
     * @param resetSeq the number of the topic's last reset at or before that head, or 0
     */
    public Optional<Page> answerWithoutEvents(Cursor head, long resetSeq) {
      if (!head.epoch().equals(after.epoch())) return Optional.of(new Page.OtherEpoch(head));
      if (after.seq() >= head.seq()) return Optional.of(new Page.Events(List.of(), head));
      if (after.seq() < resetSeq) return Optional.of(new Page.Requested(head));
      return Optional.empty();
    }
  }

  /** Whose read it is, so that reads are served fairly. Each part is only compared with others. */
  record Asker(Object user, Object connection) {
    public static final Asker ANYONE = new Asker("", "");
  }

  /** What a {@link Reader} gives: packed events, or a page that has none. */
  sealed interface Answer {
    /** About what it takes in memory. */
    long heapBytes();
  }

  /** The answer to a read. */
  sealed interface Page extends Answer {
    /** Consecutive events from the cursor on; none if it is at or past {@code head}. */
    record Events(List<TopicEvent> events, Cursor head) implements Page {}

    /**
     * Consecutive events as they are stored, which only a {@link Reader} gives. They include the
     * one after the cursor, and may start before it and go on past the read's limits.
     *
     * @param times in order. Empty unless the read wants them
     */
    record Packed(long firstSeq, List<Part> parts, Cursor head, List<StoredAt> times)
        implements Answer {
      public Packed(long firstSeq, List<Part> parts, Cursor head) {
        this(firstSeq, parts, head, List.of());
      }

      @Override
      public long heapBytes() {
        long bytes = 32L * times.size();
        for (Part part : parts) bytes += part.blobs.length + 64;
        return bytes;
      }
    }

    /** The time of the events that follow the last such record's, through this number. */
    record StoredAt(long throughSeq, long timeMillis) {}

    /**
     * Events that share a dictionary. Never modify the arrays.
     *
     * @param dictionary equal ones are nearly always the same array
     * @param blobs as in a batch's series
     */
    record Part(byte @Nullable [] dictionary, int count, byte[] blobs) {}

    /** The first event that the cursor lacks has expired. */
    record Expired(Cursor head) implements Page {}

    /** A publisher reset the topic after this cursor. */
    record Requested(Cursor head) implements Page {}

    record OtherEpoch(Cursor head) implements Page {}

    /** The lane is not here yet, is being repaired, or too many reads wait. Ask again later. */
    record Unavailable() implements Page {}

    /** No less than its events take as JSON. */
    @Override
    default long heapBytes() {
      long bytes = 0;
      if (this instanceof Events(List<TopicEvent> events, _)) {
        for (TopicEvent event : events) bytes += event.data().length + (event.hasTime() ? 88 : 48);
      }
      return bytes;
    }
  }

  /** A live feed of chosen topics. */
  interface Tap {
    /** Returns the head. Every later event then goes to the sink, in order. Empty: not watched. */
    Optional<Cursor> watch(Topic topic);

    /** Changes that are already on their way may still arrive. */
    void unwatch(Topic topic);

    /**
     * Says that a list which the sink was given is no longer held. While too many bytes are, the
     * tap gets jumps in place of events, and those may reach the sink during this call.
     */
    default void taken(List<Change> changes) {}

    /**
     * Says whether events that were taken still wait to be sent, so many that more would have to be
     * dropped and read again. A source that can lag does so meanwhile.
     */
    default void setBusy(boolean isBusy) {}
  }

  /** What happened to a watched topic. */
  sealed interface Change {
    record Published(Epoch epoch, TopicEvent event) implements Change {}

    /** The head or epoch moved with no event passing here, as on a reset. Read to learn why. */
    record Jumped(Topic topic, Cursor head) implements Change {}
  }
}
