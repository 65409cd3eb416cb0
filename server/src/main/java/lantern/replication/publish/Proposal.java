package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.base.cluster.Invariants.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;

/**
 * One request's drafts for one lane, as they pass through this replica. A proposal is in one place
 * at a time, and is sent on again, or refused, only while it is certain that it was not stored.
 */
final class Proposal {
  /**
   * How far this replica may take a proposal. It narrows with each hop inside a region, so no
   * proposal goes round in circles. The order is part of the peer format.
   */
  enum Scope {
    /** From a client or another region. It may wait here, or go through a neighbour. */
    ANY_WAY,

    /** From a neighbour with no way of its own. It goes to the leader or into a tunnel, or back. */
    OWN_WAY,

    /** From a neighbour that took this replica for the leader. If it is not, it goes back. */
    LEADER_ONLY
  }

  static final long WRITE_WITHIN_NANOS = MILLISECONDS.toNanos(3000);

  final LaneId lane;
  final List<Draft> drafts;
  final long sizeBytes;
  final Scope scope;

  /** Whose share it counts against. See {@link Draft#projectOf}. */
  final String project;

  /** No leader writes it after this, so it cannot land long after its caller gave up. */
  final long deadlineNanos;

  /** When it reached this replica. */
  final long cameAtNanos;

  private final BiConsumer<Proposal, List<Outcome>> caller;
  private boolean mayBeStored;
  private boolean answered;

  Proposal(
      LaneId lane,
      List<Draft> drafts,
      long deadlineNanos,
      long cameAtNanos,
      Scope scope,
      BiConsumer<Proposal, List<Outcome>> caller) {
    this.lane = lane;
    this.drafts = drafts;
    this.deadlineNanos = deadlineNanos;
    this.cameAtNanos = cameAtNanos;
    this.scope = scope;
    this.caller = caller;
    this.sizeBytes = Draft.sizeBytes(drafts);
    this.project = Draft.projectOf(drafts);
  }

  /** Since its request was read. Across regions, that is longer by the doubt about their clocks. */
  long ageNanos(long nowNanos) {
    return nowNanos - (deadlineNanos - WRITE_WITHIN_NANOS);
  }

  /** Call it as the proposal goes onto a link or into a log. */
  void leave() {
    check(!mayBeStored, "a publish is in one place at a time");
    check(!answered, "a publish that has its answer goes no further");
    mayBeStored = true;
  }

  /** Call it on proof that the proposal was not stored where it went. */
  void comeBack() {
    mayBeStored = false;
  }

  /** Passes on the outcomes from where it went. Only a proposal's first answer counts. */
  void answer(List<Outcome> outcomes) {
    check(mayBeStored, "only a publish that has left has outcomes");
    check(outcomes.size() == drafts.size(), "each draft has one outcome");
    tell(outcomes);
  }

  /** The same, with the time that each stored draft queued changed by {@code millis}. */
  void answer(List<Outcome> outcomes, IntUnaryOperator millis) {
    var told = new ArrayList<>(outcomes);
    told.replaceAll(
        it ->
            it instanceof Outcome.Stored done
                ? done.queuedFor(millis.applyAsInt(done.queuedMillis()))
                : it);
    answer(told);
  }

  void refuse(Outcome.Refused why) {
    check(!mayBeStored, "a publish that may be stored is not refused");
    tell(Collections.nCopies(drafts.size(), why));
  }

  /** Tells the neighbour that sent it to look for another way. */
  void giveBack() {
    check(!mayBeStored, "a publish that may be stored is not given back");
    check(scope != Scope.ANY_WAY, "only a neighbour takes a publish back");
    tell(List.of());
  }

  void giveUp() {
    tell(Collections.nCopies(drafts.size(), new Outcome.Unknown()));
  }

  boolean isAnswered() {
    return answered;
  }

  private void tell(List<Outcome> outcomes) {
    if (answered) return;
    answered = true;
    caller.accept(this, outcomes);
  }
}
