package lantern.edge.delivery;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;

/**
 * Finds the earliest cursor that still works, and whose next event is not from before a given time.
 * It reads one event for each halving, so it ends whatever happens to the topic meanwhile. What it
 * finds may have expired by then.
 *
 * <p>Times can fall once, but only from that of the oldest event that is left. So it first finds
 * that event, and halves by time only if that is too early.
 */
public final class HistorySearch {
  /**
   * @param isTruncated the event before it has expired or was reset, and may have been wanted too
   */
  public record Found(long afterSeq, boolean isTruncated) {}

  /** What a read says of the event after its cursor. */
  private enum Finding {
    WANTED,
    TOO_EARLY,
    LOST,
    UNKNOWN
  }

  private final Topics topics;
  private final Topics.Read read;
  private final long headSeq;
  private final long sinceMillis;
  private final Executor thread;
  private final CompletableFuture<Optional<Found>> result = new CompletableFuture<>();
  private OldestSearch halving;
  private boolean isTruncated;

  /** The oldest event that is left has been found too early, so events before a later one are. */
  private boolean isPastOldest;

  /** Of the earliest event that has been read. */
  private boolean isEarliestTooEarly;

  private HistorySearch(
      Topics topics, Topics.Read read, long headSeq, long sinceMillis, Executor thread) {
    this.topics = topics;
    this.read = read.withLimits(1, 1).wantingTimes();
    this.headSeq = headSeq;
    this.sinceMillis = sinceMillis;
    this.thread = thread;
    this.halving = new OldestSearch(headSeq);
  }

  /**
   * Looks from the read's cursor to the head. The result is empty if the topic cannot be read now.
   *
   * @param sinceMillis 0 for any event. Otherwise one that has no time is too early
   * @param thread the caller's, on which the result is completed
   */
  public static CompletableFuture<Optional<Found>> find(
      Topics topics, Topics.Read from, long headSeq, long sinceMillis, Executor thread) {
    var search = new HistorySearch(topics, from, headSeq, sinceMillis, thread);
    search.look(from.after().seq());
    return search.result;
  }

  private void look(long seq) {
    if (seq >= headSeq) {
      end(headSeq);
      return;
    }
    topics.read(
        read.afterSeq(seq),
        page -> {
          // At once, so that no page waits uncounted for the thread.
          Finding finding = judge(page);
          thread.execute(() -> take(seq, finding));
        });
  }

  private Finding judge(Page page) {
    return switch (page) {
      case Page.Events(var events, _) when !events.isEmpty() ->
          events.getFirst().timeMillis() < sinceMillis ? Finding.TOO_EARLY : Finding.WANTED;
      case Page.Expired _, Page.Requested _ -> Finding.LOST;
      case Page.Events _, Page.OtherEpoch _, Page.Unavailable _ -> Finding.UNKNOWN;
    };
  }

  private void take(long seq, Finding finding) {
    if (finding == Finding.UNKNOWN) {
      result.complete(Optional.empty());
    } else if (finding == Finding.LOST || (isPastOldest && finding == Finding.TOO_EARLY)) {
      isTruncated = finding == Finding.LOST;
      narrow(halving.afterLost(seq));
    } else {
      isEarliestTooEarly = finding == Finding.TOO_EARLY;
      if (seq == read.after().seq()) arrive(seq);
      else narrow(halving.afterGood(seq));
    }
  }

  private void narrow(long next) {
    if (halving.isOver()) arrive(next);
    else look(next);
  }

  private void arrive(long seq) {
    if (isPastOldest || !isEarliestTooEarly) {
      end(seq);
      return;
    }
    isPastOldest = true;
    halving = new OldestSearch(headSeq);
    take(seq, Finding.TOO_EARLY);
  }

  private void end(long seq) {
    result.complete(Optional.of(new Found(seq, isTruncated)));
  }
}
