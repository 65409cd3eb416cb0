package lantern.replication.consensus;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import lantern.base.log.Testimony;
import lantern.base.seal.NewestSet;
import lantern.replication.consensus.RollbackJudge.Finding;

/**
 * The testimony that waits for a leader. If any shows a loss, numbers may have been given twice,
 * and only a new epoch tells subscribers. A deposed leader can be wrong about this, but its new
 * epoch never commits.
 */
final class Disputes {
  /** Every witness repeats itself, so what finds no room comes again. */
  private static final int MAX_WAITING = 1024;

  private final Group group;
  private final SequencedSet<Testimony> unjudged = new LinkedHashSet<>();
  private final SequencedSet<Testimony> unread = new LinkedHashSet<>();

  /** So that a repeat costs no second read of the disk. */
  private final NewestSet<Testimony> alreadyRead = new NewestSet<>(MAX_WAITING);

  Disputes(Group group) {
    this.group = group;
  }

  void add(Testimony testimony) {
    if (unjudged.size() < MAX_WAITING && !alreadyRead.contains(testimony)) unjudged.add(testimony);
  }

  boolean isAnyWaiting() {
    return !unjudged.isEmpty() || !unread.isEmpty();
  }

  /** Call it when all that was written has committed. One read is under way at a time. */
  boolean isUpheld() {
    if (!isAnyWaiting()) return false;
    var judge = RollbackJudge.ofCommitted(group);
    while (!unjudged.isEmpty()) {
      var testimony = unjudged.removeFirst();
      var finding = judge.judge(testimony);
      if (finding == Finding.LOST) return true;
      if (finding == Finding.UNREAD && unread.size() < MAX_WAITING) unread.add(testimony);
    }
    if (unread.isEmpty()) return false;
    var finding = judge.judgeOnDisk(unread.getFirst());
    if (finding != Finding.UNREAD) alreadyRead.add(unread.removeFirst());
    return finding == Finding.LOST;
  }
}
