package lantern.base.admission;

import java.util.List;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;

/** What became of one draft. */
public sealed interface Outcome {
  /**
   * Durable on a majority of the home.
   *
   * @param queuedMillis how much sooner an idle home would have answered. See {@link QueueGauge}
   */
  record Stored(Cursor cursor, boolean duplicate, int queuedMillis) implements Outcome {
    /** It came from no lane's leader, or by way of a process of 0.7.0. */
    public static final int UNTOLD = -1;

    public Stored(Cursor cursor, boolean duplicate) {
      this(cursor, duplicate, UNTOLD);
    }

    public Stored queuedFor(int millis) {
      return new Stored(cursor, duplicate, millis);
    }
  }

  /** It, or another draft of its topic in the same request, named a number that is not next. */
  record WrongSeq(long head) implements Outcome {}

  /** It, or another draft of its topic in the same request, is not from the topic's owner. */
  record Owned(long head) implements Outcome {}

  /** It was one of the server's own questions, which a lane's heads answer. */
  record Heads(Epoch epoch, List<Long> numbers) implements Outcome {}

  /** Not stored, and never will be. */
  enum Refused implements Outcome {
    OVERLOADED,
    NO_DISK_SPACE,
    HOME_UNREACHABLE,
    TOO_MANY_TOPICS,
    TOO_MANY_KEYS,

    /** It, or another draft of its topic, is a reset that would skip numbers without the grant. */
    MAY_NOT_SKIP,

    /** It needs a feature level that the leader, or a replica of 0.7.0, does not know of yet. */
    NOT_UPGRADED,
    TOO_MANY_KEPT_VALUES
  }

  /** Perhaps stored. */
  record Unknown() implements Outcome {}
}
