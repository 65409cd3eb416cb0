package lantern.edge.revocation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.OptionalLong;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.revoked.RegisterPage;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Asks a home for the notices that a process lacks because its own copy is behind. The question is
 * a publish that names a wrong number. So it passes any backlog, and stores nothing.
 */
final class MissingNotices {
  private static final long ASK_EVERY_NANOS = MILLISECONDS.toNanos(500);

  /** Each thread of each process asks, over a link that may be short of room already. */
  private static final int ROWS_AT_A_TIME = 64;

  private final Region home;
  private final Revocations all;

  /** The last notice that the process has taken, from its copy or from the home. */
  private Cursor taken = new Cursor(Epoch.NONE, 0);

  /** The home's last, by its latest answer. */
  private @Nullable Cursor sent;

  /** While the copy lacks some that were fetched, how many rows the table had had before those. */
  private OptionalLong addedBeforeFetching = OptionalLong.empty();

  private @Nullable Outcome answer;
  private long countedNanos;
  private long askedNanos;
  private long asked;
  private boolean isAsking;

  MissingNotices(Region home, Revocations all) {
    this.home = home;
    this.all = all;
  }

  /** Takes the head of the notices in the process's own copy. */
  void noteCopy(Cursor head) {
    advanceTo(head);
    if (head.equals(taken)) addedBeforeFetching = OptionalLong.empty();
  }

  private void advanceTo(Cursor head) {
    if (!head.epoch().equals(taken.epoch()) || head.seq() > taken.seq()) taken = head;
  }

  /** Does nothing while a question is under way, or one was just asked. */
  void ask() {
    if (isAsking || (answer != null && all.nowNanos() - askedNanos < ASK_EVERY_NANOS)) return;
    askedNanos = all.nowNanos();
    isAsking = true;
    var after = taken;
    long number = ++asked;
    all.publisher.publish(
        new RegisterPage.Wanted(after.seq(), ROWS_AT_A_TIME).questionTo(home),
        all.nowNanos(),
        told -> all.heads.post(() -> take(number, after, told.getFirst())));
  }

  /** Drops the answer, and any that is on its way. */
  void forget() {
    answer = null;
    sent = null;
    isAsking = false;
    asked++;
  }

  /** Whether the home has shown, since that moment, that none is missing. */
  boolean areNoneSince(long sinceNanos) {
    return sent != null && !areSome() && countedNanos - sinceNanos >= 0;
  }

  /** The process may lack any notice of a history that it has not seen. */
  boolean areSome() {
    return sent != null
        && (!sent.epoch().equals(taken.epoch()) || sent.seq() > taken.seq() || hasDroppedSome());
  }

  /** A row that the table drops is looked up in the copy, which may not have it yet. */
  private boolean hasDroppedSome() {
    return addedBeforeFetching.isPresent()
        && !all.recent.hasAllAfter(addedBeforeFetching.getAsLong());
  }

  boolean hasFailed() {
    return answer instanceof Outcome.Refused || answer instanceof Outcome.Unknown;
  }

  private void take(long number, Cursor after, Outcome outcome) {
    if (number != asked) return;
    isAsking = false;
    answer = outcome;
    RegisterPage.in(outcome).ifPresent(page -> take(page, after));
  }

  private void take(RegisterPage page, Cursor after) {
    long added = all.recent.added();
    page.revocations().forEach(all::take);
    if (page.epoch().equals(after.epoch()) && page.epoch().equals(taken.epoch())) {
      if (page.through() > taken.seq() && addedBeforeFetching.isEmpty())
        addedBeforeFetching = OptionalLong.of(added);
      advanceTo(new Cursor(page.epoch(), page.through()));
    }
    sent = new Cursor(page.epoch(), page.last());
    countedNanos = all.nowNanos();
  }
}
