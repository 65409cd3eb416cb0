package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
 *
 * <p>A heavy lane cannot afford that. Its followers are late together when hosts are short, and
 * each further copy would make all of them later. So it changes their forwarders, and sends an
 * entry again only if its way is broken.
 */
final class Fanout {
  /** An acknowledgement is slow after a few times the usual wait for a majority, or this. */
  private static final long MIN_SLOW_NANOS = MILLISECONDS.toNanos(30);

  private static final int SLOW_IN_COMMITS = 4;

  /** And late after this, which leaves the follower time to hear its leader before it gives up. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(200);

  /** For so long, one that was late is sent to directly, and one that was slow is passed over. */
  private static final long REMEMBER_NANOS = MILLISECONDS.toNanos(3000);

  /** Among 40, no replica need send more lanes than this, so being prompt earns it no more. */
  private static final int FAIR_LANES = 2;

  /** Each lane's starts at another follower, so that they share the work. */
  private final List<FollowerStream> order;

  private final int forwardersWanted;
  private final Weight weight;

  /** Each forwarder, and the followers that it passes appends on to. */
  private final Map<FollowerStream, List<FollowerStream>> shares = new LinkedHashMap<>();

  /** Those in no share, which are not forwarders either. */
  private final List<FollowerStream> direct = new ArrayList<>();

  /** For each follower, the forwarder under which it was last late, which may not reach it. */
  private final Map<FollowerStream, FollowerStream> failedForwarders = new HashMap<>();

  private long usualCommitNanos;
  private long lastCommitNanos;

  /** Forwarders were chosen when nobody was prompt. They have until then to do better. */
  private long triedUntilNanos = Long.MIN_VALUE;

  Fanout(Group group, Collection<FollowerStream> streams) {
    var topology = group.host.topology;
    var layout = topology.layout();
    this.forwardersWanted = streams.size() + 1 >= layout.forwardingFrom() ? layout.forwarders() : 0;
    this.weight = group.weight;
    this.order = new ArrayList<>(streams);
    direct.addAll(streams);
    var lane = group.lane.id();
    Collections.rotate(
        order, -lane.number() * order.size() / topology.laneCounts().of(lane.home()));
  }

  /** Call it before the entry is sent. A new leader's first batch may be its largest. */
  void noteEntry(int bytes, long nowNanos) {
    boolean wasHeavy = weight.isHeavy(nowNanos);
    weight.add(bytes, nowNanos);
    if (!wasHeavy && weight.isHeavy(nowNanos)) review(nowNanos);
  }

  /** An entry has committed, this long after it was written. */
  void noteCommit(long tookNanos) {
    lastCommitNanos = tookNanos;
    usualCommitNanos += (Math.min(tookNanos, LATE_NANOS) - usualCommitNanos) / 8;
  }

  /** Takes those who are late out of the tree, and puts back those who are not. */
  void review(long nowNanos) {
    if (forwardersWanted == 0) return;
    judge(nowNanos);
    for (var forwarder : List.copyOf(shares.keySet())) {
      if (!mayForward(forwarder, nowNanos)
          || isHoldingUp(forwarder, nowNanos)
          || isOverloaded(forwarder, nowNanos)) dismiss(forwarder, nowNanos);
    }
    for (var share : shares.entrySet()) {
      for (var stream : List.copyOf(share.getValue())) {
        if (mayShare(stream, nowNanos)) continue;
        takeOut(stream, nowNanos);
        failedForwarders.put(stream, share.getKey());
      }
    }
    while (shares.size() < forwardersWanted
        && bestCandidate(nowNanos) instanceof FollowerStream stream) {
      if (weight.isHeavy(nowNanos)) stream.release();
      takeOut(stream, nowNanos);
      direct.remove(stream);
      shares.put(stream, new ArrayList<>());
      if (stream.pace().isSlow()) triedUntilNanos = nowNanos + LATE_NANOS;
    }
    deal(nowNanos);
  }

  void speak(OptionalLong asOfNanos, boolean tellCommit, long nowNanos) {
    shares.forEach((forwarder, share) -> forwarder.speak(asOfNanos, tellCommit, share, nowNanos));
    for (var stream : direct) stream.speak(asOfNanos, tellCommit, List.of(), nowNanos);
  }

  /**
   * When all answers are late, the cause is the leader, and more copies would make it later. So a
   * follower is late only if it also takes twice as long as its forwarder. One that has none is
   * held against the quickest forwarder.
   */
  private void judge(long nowNanos) {
    long quickestNanos =
        shares.keySet().stream().mapToLong(it -> it.pace().latestNanos(nowNanos)).min().orElse(0);
    judge(direct, quickestNanos, nowNanos);
    judge(shares.keySet(), quickestNanos, nowNanos);
    shares.forEach((by, share) -> judge(share, by.pace().latestNanos(nowNanos), nowNanos));
  }

  private void judge(Collection<FollowerStream> streams, long otherTookNanos, long nowNanos) {
    long slowNanos = Math.clamp(SLOW_IN_COMMITS * usualCommitNanos, MIN_SLOW_NANOS, LATE_NANOS);
    slowNanos = Math.max(slowNanos, 2 * lastCommitNanos);
    long lateNanos = Math.max(LATE_NANOS, 2 * otherTookNanos);
    for (var stream : streams) stream.pace().judge(slowNanos, lateNanos, nowNanos);
  }

  /**
   * Sending directly does nothing for a follower that is slow by itself, and in a storm most are at
   * times. So a forwarder is kept while any of its share answers, unless another is always prompt.
   */
  private boolean isHoldingUp(FollowerStream forwarder, long nowNanos) {
    if (!forwarder.pace().isSlow()) return false;
    if (nowNanos < triedUntilNanos
        && (!(bestCandidate(nowNanos) instanceof FollowerStream next) || next.pace().isSlow()))
      return false;
    return shares.getOrDefault(forwarder, List.of()).stream().allMatch(it -> it.pace().isSlow())
        || (bestCandidate(nowNanos) instanceof FollowerStream other
            && isSteady(other, nowNanos)
            && lanesSent(other) < FAIR_LANES);
  }

  /** Several leaders may choose the same forwarder before any hears of the others' choice. */
  private boolean isOverloaded(FollowerStream forwarder, long nowNanos) {
    return lanesSent(forwarder) > FAIR_LANES + 1
        && bestCandidate(nowNanos) instanceof FollowerStream other
        && lanesSent(other) < FAIR_LANES;
  }

  /**
   * Of those who could become a forwarder: a prompt one with room, or else the least busy. One that
   * a forwarder may have held up comes last, and is still better than sending to everyone.
   */
  private @Nullable FollowerStream bestCandidate(long nowNanos) {
    long forgottenNanos = nowNanos - REMEMBER_NANOS;
    return order.stream()
        .filter(it -> !shares.containsKey(it) && mayForward(it, nowNanos))
        .filter(it -> !it.isSlowByItself())
        .min(
            Comparator.comparing((FollowerStream it) -> it.pace().isSlow())
                .thenComparing(it -> !isSteady(it, nowNanos) || lanesSent(it) >= FAIR_LANES)
                .thenComparingInt(Fanout::lanesSent)
                .thenComparingLong(it -> Math.max(forgottenNanos, it.pace().slowAtNanos())))
        .orElse(null);
  }

  /** No share grows past an even one, so what a missing forwarder would pass on goes directly. */
  private void deal(long nowNanos) {
    int maxShare = Math.ceilDiv(order.size() - forwardersWanted, forwardersWanted);
    for (var stream : List.copyOf(direct)) {
      if (!mayShare(stream, nowNanos)) continue;
      List<FollowerStream> smallest = null;
      for (var share : shares.entrySet()) {
        if (share.getKey().equals(failedForwarders.get(stream))) continue;
        if (smallest == null || share.getValue().size() < smallest.size())
          smallest = share.getValue();
      }
      if (smallest == null || smallest.size() >= maxShare) continue;
      smallest.add(stream);
      direct.remove(stream);
    }
  }

  private void dismiss(FollowerStream forwarder, long nowNanos) {
    boolean willPassOn =
        weight.isHeavy(nowNanos) && forwarder.isFlowing() && forwarder.isAlive(nowNanos);
    for (var stream : shares.getOrDefault(forwarder, List.of())) {
      if (!willPassOn) stream.recall(nowNanos);
      direct.add(stream);
    }
    shares.remove(forwarder);
    direct.add(forwarder);
  }

  private void takeOut(FollowerStream stream, long nowNanos) {
    for (var share : shares.values()) if (share.remove(stream)) direct.add(stream);
    stream.recall(nowNanos);
  }

  private boolean mayShare(FollowerStream stream, long nowNanos) {
    if (weight.isHeavy(nowNanos))
      return stream.isFlowing() && !(stream.isOutOfReach(nowNanos) && stream.isAlive(nowNanos));
    return stream.isFit(nowNanos) && nowNanos - stream.pace().lateAtNanos() > REMEMBER_NANOS;
  }

  private static int lanesSent(FollowerStream stream) {
    return stream.ack().lanesSent();
  }

  private static boolean isSteady(FollowerStream stream, long nowNanos) {
    return nowNanos - stream.pace().slowAtNanos() > REMEMBER_NANOS;
  }

  /** One that is sick, starting or stopping says that it is unwilling to lead. */
  private boolean mayForward(FollowerStream stream, long nowNanos) {
    return mayShare(stream, nowNanos) && stream.isFit(nowNanos) && stream.ack().willingToLead();
  }
}
