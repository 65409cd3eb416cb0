package lantern.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's appends. In a large region they go to a few forwarders, each of which passes
 * them on to its share of the other followers, as in PigPaxos. Acknowledgements come straight back,
 * so a forwarder can delay an entry and do nothing worse: a follower whose acknowledgement is late
 * is sent it directly.
 */
final class Fanout {
  /** An acknowledgement is late after a few times the usual wait for a majority, within these. */
  private static final long MIN_PATIENCE_NANOS = MILLISECONDS.toNanos(30);

  private static final long MAX_PATIENCE_NANOS = MILLISECONDS.toNanos(200);
  private static final int PATIENCE_IN_COMMITS = 4;

  /** So long after it was last late, a follower may be sent to through a forwarder again. */
  private static final long DIRECT_FOR_NANOS = MILLISECONDS.toNanos(250);

  /** For so long after, it is made a forwarder only if the others have been late since. */
  private static final long PASSED_OVER_FOR_NANOS = MILLISECONDS.toNanos(3000);

  /** Each lane's starts at another follower, so that they share the work. */
  private final List<FollowerStream> order;

  private final int forwardersWanted;

  /** Each forwarder, and the followers that it passes appends on to. */
  private final Map<FollowerStream, List<FollowerStream>> shares = new LinkedHashMap<>();

  /** Those in no share, which are not forwarders either. */
  private final List<FollowerStream> direct = new ArrayList<>();

  private long usualCommitNanos;

  Fanout(Group group, Collection<FollowerStream> streams) {
    var topology = group.host.topology;
    var layout = topology.layout();
    this.forwardersWanted = streams.size() + 1 >= layout.forwardingFrom() ? layout.forwarders() : 0;
    this.order = new ArrayList<>(streams);
    direct.addAll(streams);
    Collections.rotate(order, -group.lane.id().number() * order.size() / topology.lanesPerHome());
  }

  /** An entry has committed, this long after it was written. */
  void noteCommit(long tookNanos) {
    usualCommitNanos += (Math.min(tookNanos, MAX_PATIENCE_NANOS) - usualCommitNanos) / 8;
  }

  /** Takes those who are late out of the tree, and puts back those who are not. */
  void review(long nowNanos) {
    if (forwardersWanted == 0) return;
    long patienceNanos =
        Math.clamp(PATIENCE_IN_COMMITS * usualCommitNanos, MIN_PATIENCE_NANOS, MAX_PATIENCE_NANOS);
    for (var stream : order) stream.noteIfLate(patienceNanos, nowNanos);
    for (var forwarder : List.copyOf(shares.keySet())) {
      if (!mayForward(forwarder, nowNanos)) dismiss(forwarder, nowNanos);
    }
    for (var share : shares.values()) {
      for (var stream : List.copyOf(share)) {
        if (!mayShare(stream, nowNanos)) takeOut(stream, nowNanos);
      }
    }
    while (shares.size() < forwardersWanted
        && steadiest(nowNanos) instanceof FollowerStream stream) {
      takeOut(stream, nowNanos);
      direct.remove(stream);
      shares.put(stream, new ArrayList<>());
    }
    deal(nowNanos);
  }

  void speak(OptionalLong asOfNanos, boolean tellCommit, long nowNanos) {
    shares.forEach((forwarder, share) -> forwarder.speak(asOfNanos, tellCommit, share, nowNanos));
    for (var stream : direct) stream.speak(asOfNanos, tellCommit, List.of(), nowNanos);
  }

  /** The best of those who could become a forwarder. */
  private @Nullable FollowerStream steadiest(long nowNanos) {
    FollowerStream best = null;
    for (var stream : order) {
      if (shares.containsKey(stream) || !mayForward(stream, nowNanos)) continue;
      if (stream.promptNanos(nowNanos) > PASSED_OVER_FOR_NANOS) return stream;
      if (best == null || stream.promptNanos(nowNanos) > best.promptNanos(nowNanos)) best = stream;
    }
    return best;
  }

  /** No share grows past an even one, so what a missing forwarder would pass on goes directly. */
  private void deal(long nowNanos) {
    int maxShare = Math.ceilDiv(order.size() - forwardersWanted, forwardersWanted);
    for (var stream : List.copyOf(direct)) {
      if (!mayShare(stream, nowNanos)) continue;
      List<FollowerStream> smallest = null;
      for (var share : shares.values()) {
        if (smallest == null || share.size() < smallest.size()) smallest = share;
      }
      if (smallest == null || smallest.size() >= maxShare) return;
      smallest.add(stream);
      direct.remove(stream);
    }
  }

  private void dismiss(FollowerStream forwarder, long nowNanos) {
    for (var stream : shares.getOrDefault(forwarder, List.of())) {
      stream.recall(nowNanos);
      direct.add(stream);
    }
    shares.remove(forwarder);
    direct.add(forwarder);
  }

  private void takeOut(FollowerStream stream, long nowNanos) {
    for (var share : shares.values()) if (share.remove(stream)) direct.add(stream);
    stream.recall(nowNanos);
  }

  private static boolean mayShare(FollowerStream stream, long nowNanos) {
    return stream.ack().knowsForwarding() && stream.promptNanos(nowNanos) > DIRECT_FOR_NANOS;
  }

  /** One that is sick, starting or stopping says that it is unwilling to lead. */
  private static boolean mayForward(FollowerStream stream, long nowNanos) {
    return mayShare(stream, nowNanos) && stream.ack().willingToLead();
  }
}
