package lantern.storage.replay;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.cluster.LaneId;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Answer;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;

/**
 * A read that has been admitted. It ends with one call of {@link #answer} or {@link #drop}.
 *
 * @param asked the view when it came. Its cursor does not age while it waits.
 * @param rank from {@link Account#admit}
 * @param waiting counts the reads of all accounts, this one among them
 */
record WaitingRead(
    LaneId lane,
    Read read,
    Consumer<Answer> callback,
    View asked,
    long cameAtNanos,
    Account account,
    int rank,
    AtomicLong waiting) {
  /** Keeps the search for a small page short, however many events it would allow. */
  private static final int MIN_EVENT_BYTES = 16;

  private static final int MAX_EVENTS = 4096;

  /** The answer, if it takes no event to give it. */
  static Optional<Page> answerWithoutEvents(Read read, Optional<View> view) {
    if (view.isEmpty()) return Optional.of(new Page.Unavailable());
    return read.answerWithoutEvents(view.get().head(), view.get().resetSeq());
  }

  /** The answer, if it is for a watcher and the log need not be searched. */
  Optional<Answer> keptValue(View view) {
    if (!read.takesKept()) return Optional.empty();
    long seq = read.after().seq() + 1;
    byte[] data = view.kept().of(TopicDigest.of(read.topic()), seq, view.clockMillis());
    if (data == null) {
      // A history that has just been replaced has forgotten its values.
      return view.runs().isRetired() ? Optional.of(new Page.Unavailable()) : Optional.empty();
    }
    return Optional.of(
        account.isPacked
            ? new Page.Packed(
                seq, List.of(new Page.Part(null, 1, Batch.plainBlob(data))), view.head())
            : new Page.Events(List.of(new TopicEvent(read.topic(), seq, data)), view.head()));
  }

  /** The most events that its page may have. */
  int eventsWanted(View view) {
    int allowed =
        Math.clamp(Math.min(read.maxEvents(), read.maxBytes() / MIN_EVENT_BYTES), 1, MAX_EVENTS);
    return (int) Math.min(allowed, view.head().seq() - read.after().seq());
  }

  /** This read may not use events at or before this position. */
  long expiredThrough(View now) {
    if (read.underWay()) return 0;
    var judge = now.runs().equals(asked.runs()) ? asked : now;
    var arrivedNanos = read.arrivedNanos();
    return arrivedNanos.isEmpty()
        ? judge.expiredThrough()
        : judge.expiredThroughAt(arrivedNanos.getAsLong());
  }

  /** The same read, with something to do before its callback. */
  WaitingRead whenAnswered(Consumer<Answer> first) {
    return new WaitingRead(
        lane, read, first.andThen(callback), asked, cameAtNanos, account, rank, waiting);
  }

  void answer(Answer answer) {
    drop();
    if (!account.isClosed()) callback.accept(answer);
  }

  void drop() {
    account.leave(read);
    waiting.decrementAndGet();
  }
}
