package lantern.replication.consensus;

import lantern.base.cluster.ReplicaId;
import lantern.replication.consensus.RaftMessage.RequestVote;
import lantern.replication.consensus.RaftMessage.RequestVoteReply;
import org.jspecify.annotations.Nullable;

/**
 * A follower's answers to pre-votes. Followers give their leader up at slightly different times, so
 * the best pre-vote waits here until this one has too: a refusal would cost its candidate a whole
 * round.
 */
final class PreVotes {
  private record Waiting(ReplicaId candidate, RequestVote request, long untilNanos) {}

  private final Group group;
  private @Nullable Waiting waiting;
  private @Nullable ReplicaId grantedTo;

  /** Each new candidate is told a higher term, so two that both go on do not split one's votes. */
  private long toldTerm = -1;

  PreVotes(Group group) {
    this.group = group;
  }

  void add(ReplicaId candidate, RequestVote request, long nowNanos) {
    var rival = waiting != null && nowNanos <= waiting.untilNanos ? waiting : null;
    if (rival != null && rival.candidate.equals(candidate)) rival = null;
    if (!group.accepts(candidate, request) || (rival != null && rival.request.outranks(request))) {
      group.refuse(candidate, request, nowNanos);
      return;
    }
    if (rival != null) group.refuse(rival.candidate, rival.request, nowNanos);
    waiting = new Waiting(candidate, request, nowNanos + Candidate.ROUND_NANOS);
  }

  /** The candidate whose pre-vote it granted last. */
  @Nullable ReplicaId grantedTo() {
    return grantedTo;
  }

  /**
   * Call it while there is no leader. Returns whether it granted the pre-vote of a new candidate.
   */
  boolean answer(long nowNanos) {
    var preVote = waiting;
    waiting = null;
    if (preVote == null || nowNanos > preVote.untilNanos) return false;
    if (!group.accepts(preVote.candidate, preVote.request)) {
      group.refuse(preVote.candidate, preVote.request, nowNanos);
      return false;
    }
    boolean isNew = !preVote.candidate.equals(grantedTo);
    if (isNew) toldTerm = Math.max(group.term(), toldTerm + 1);
    grantedTo = preVote.candidate;
    group.send(
        preVote.candidate,
        new RequestVoteReply(toldTerm, preVote.request.round(), group.incarnation(), true),
        nowNanos);
    return isNew;
  }
}
