package lantern.publish;

import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import lantern.cluster.LaneId;

/**
 * One request's drafts for one lane, as they pass through this replica. A parcel is in one place at
 * a time, and is sent on again only once it is certain that it was not stored.
 */
final class Parcel {
  /** What a draft costs beyond its data, for the limits. */
  private static final int OVERHEAD_BYTES = 256;

  final LaneId lane;
  final List<Draft> drafts;
  final long sizeBytes;

  /** Whose share it counts against. See {@link Draft#projectOf}. */
  final String project;

  /** No leader writes it after this, so it cannot land long after its caller gave up. */
  final long deadlineNanos;

  private final boolean forLeaderOnly;
  private final BiConsumer<Parcel, List<Outcome>> caller;
  private boolean answered;

  Parcel(
      LaneId lane,
      List<Draft> drafts,
      long deadlineNanos,
      boolean forLeaderOnly,
      BiConsumer<Parcel, List<Outcome>> caller) {
    this.lane = lane;
    this.drafts = drafts;
    this.deadlineNanos = deadlineNanos;
    this.forLeaderOnly = forLeaderOnly;
    this.caller = caller;
    long size = 0;
    for (var draft : drafts) size += sizeBytes(draft);
    this.sizeBytes = size;
    this.project = Draft.projectOf(drafts);
  }

  static int sizeBytes(Draft draft) {
    return draft.data().length + OVERHEAD_BYTES;
  }

  /** Only the first answer counts. */
  void answer(List<Outcome> outcomes) {
    if (answered) return;
    answered = true;
    caller.accept(this, outcomes);
  }

  void answerAll(Outcome outcome) {
    answer(Collections.nCopies(drafts.size(), outcome));
  }

  /** A neighbour took this replica for the leader, and looks further itself if it is not. */
  boolean isForLeaderOnly() {
    return forLeaderOnly;
  }

  boolean isAnswered() {
    return answered;
  }
}
