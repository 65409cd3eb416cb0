package lantern.consensus;

import lantern.cluster.ReplicaId;
import lantern.consensus.Message.Answer;
import lantern.consensus.Message.Ask;
import org.jspecify.annotations.Nullable;

/**
 * A follower's answers to polls. Followers give their leader up at slightly different times, so the
 * best poll waits here until this one has too: a refusal would cost its candidate a whole round.
 */
final class Polls {
  private record Waiting(ReplicaId candidate, Ask ask, long untilNanos) {}

  private final Group group;
  private @Nullable Waiting waiting;
  private @Nullable ReplicaId grantedTo;

  /** Each new candidate is told a higher term, so two that both go on do not split one's votes. */
  private long toldTerm = -1;

  Polls(Group group) {
    this.group = group;
  }

  void add(ReplicaId candidate, Ask ask, long nowNanos) {
    var rival = waiting != null && nowNanos <= waiting.untilNanos ? waiting : null;
    if (rival != null && rival.candidate.equals(candidate)) rival = null;
    if (!ask.isAsNewAs(group.log.last()) || (rival != null && rival.ask.outranks(ask))) {
      group.refuse(candidate, ask, nowNanos);
      return;
    }
    if (rival != null) group.refuse(rival.candidate, rival.ask, nowNanos);
    waiting = new Waiting(candidate, ask, nowNanos + Candidate.ROUND_NANOS);
  }

  /** Call it while there is no leader. Returns whether it granted the poll of a new candidate. */
  boolean answer(long nowNanos) {
    var poll = waiting;
    waiting = null;
    if (poll == null || nowNanos > poll.untilNanos) return false;
    if (!poll.ask.isAsNewAs(group.log.last())) {
      group.refuse(poll.candidate, poll.ask, nowNanos);
      return false;
    }
    boolean isNew = !poll.candidate.equals(grantedTo);
    if (isNew) toldTerm = Math.max(group.term(), toldTerm + 1);
    grantedTo = poll.candidate;
    group.send(
        poll.candidate, new Answer(toldTerm, poll.ask.round(), group.voter(), true), nowNanos);
    return isNew;
  }
}
