package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.OptionalLong;
import lantern.base.peer.Metronome;

/**
 * How quickly a lane commits, as this replica sees it. Votes and handovers wait for the same disks
 * and links, so their limits grow with it.
 */
final class CommitLatency {
  /** A commit that takes no longer than this is within what the fixed limits allow for. */
  private static final long QUICK_NANOS = MILLISECONDS.toNanos(200);

  /** The fsync under way and then its own, on a disk that does not quite count as hung. */
  private static final long SLOWEST_NANOS = MILLISECONDS.toNanos(3000);

  /** Between commits: the same, with a rotation of the write-ahead log. */
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(5000);

  /** It asks after every voter, and commits are slow just when processors are short. */
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(40);

  private static final int MAX_DOUBLINGS = 3;

  private final Group group;
  private OptionalLong asOfNanos = OptionalLong.empty();
  private long committedAtNanos;
  private long watchAtNanos = Long.MIN_VALUE;
  private long slowCommitNanos;
  private int termsSinceCommit;

  CommitLatency(Group group) {
    this.group = group;
  }

  /** Call it on every turn. */
  void watch(long nowNanos) {
    var asOf = group.lane.asOfNanos();
    if (asOf.isEmpty()) return;
    if (asOf.equals(asOfNanos)) {
      watchDisks(nowNanos);
      return;
    }
    asOfNanos = asOf;
    committedAtNanos = nowNanos;
    termsSinceCommit = 0;
    long tookNanos = nowNanos - asOf.getAsLong();
    // Anything older was held up by a cut or a pause, and says nothing of the present.
    slowCommitNanos = tookNanos > QUICK_NANOS && tookNanos <= SLOWEST_NANOS ? tookNanos : 0;
    if (!isSlow()) return;
    long doubtNanos = doubtNanos(nowNanos);
    if (doubtNanos < tookNanos) group.lane.noteWorking(nowNanos - doubtNanos);
  }

  /**
   * A slow commit spans several fsyncs, and may take longer than a lost home may go unnoticed. Each
   * that ends on a majority shows that the next commit is on its way.
   */
  private void watchDisks(long nowNanos) {
    if (nowNanos < watchAtNanos
        || committedAtNanos - asOfNanos.orElseThrow() <= QUICK_NANOS
        || nowNanos - committedAtNanos > LONGEST_GAP_NANOS
        || group.role().leader(nowNanos) == null) return;
    watchAtNanos = Metronome.next(WATCH_NANOS, nowNanos);
    long doubtNanos = doubtNanos(nowNanos);
    if (doubtNanos < LONGEST_GAP_NANOS) group.lane.noteWorking(nowNanos - doubtNanos);
  }

  void noteNewTerm() {
    termsSinceCommit = Math.min(termsSinceCommit + 1, MAX_DOUBLINGS + 1);
  }

  boolean isSlow() {
    return slowCommitNanos > 0;
  }

  /** The limit for a step that waits for a disk, given the limit where commits are quick. */
  long stretched(long quickNanos) {
    return quickNanos + 2 * slowCommitNanos;
  }

  /** The same in an election. It also doubles with each term in which nothing has committed. */
  long patienceNanos(long quickNanos) {
    return Math.max(stretched(quickNanos), quickNanos << Math.max(0, termsSinceCommit - 1));
  }

  /**
   * At most how long ago a majority could store. A commit may end well after some voters that
   * synced it have died or hung.
   */
  private long doubtNanos(long nowNanos) {
    var health = group.host.health;
    long unprovenNanos =
        group.configuration().ids().stream()
            .mapToLong(id -> health.unprovenNanos(id, nowNanos))
            .sorted()
            .skip(group.configuration().majority() - 1)
            .findFirst()
            .orElseThrow();
    return Math.max(unprovenNanos, health.graceNanos(nowNanos));
  }
}
