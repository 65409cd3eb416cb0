package lantern.base.seal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * What one process knows of one home's seals. It keeps a single rule, for its clients and for
 * itself: a seal is replaced only once it has been cleared. So evidence of a rollback is never
 * overwritten.
 */
public final class HomeSeals {
  /** About eight minutes of seals. A crowd that returns within that time asks the home nothing. */
  public static final int REMEMBERED_ENTRIES = 2048;

  /** A home seals a new entry of each lane every 2 s, and this pace seldom misses one. */
  private static final long ASK_EVERY_NANOS = MILLISECONDS.toNanos(800);

  private static final int REMEMBERED_TEXTS = 256;

  private final Region home;

  /** The entries of the seals that this process has held. Each of those cleared the one before. */
  private final NewestSet<SealedEntry> held = new NewestSet<>(REMEMBERED_ENTRIES);

  /** Other seals, whole, since the entries of a forged one say nothing. */
  private final NewestSet<Long> cleared = new NewestSet<>(WaitingSeals.MAX_HOLDERS);

  /** Of cleared seals. A storm brings the same few, which then need no decoding. */
  private final NewestSet<String> clearedTexts = new NewestSet<>(REMEMBERED_TEXTS);

  private final WaitingSeals waiting = new WaitingSeals();

  private @Nullable Seal newest;
  private boolean isWanted;
  private long askAtNanos = Long.MIN_VALUE;

  HomeSeals(Region home) {
    this.home = home;
  }

  /**
   * The seal to give in place of the one shown. Empty if there is none yet, or the one shown has
   * yet to be cleared. It is then passed on towards the home until it is cleared.
   *
   * @param holder whose turn it takes, or null if callers are not told apart
   */
  public synchronized Optional<Seal> exchange(@Nullable Seal shown, @Nullable Object holder) {
    isWanted = true;
    if (shown == null || isCleared(shown)) return Optional.ofNullable(newest);
    waiting.add(shown, holder == null ? shown : holder);
    return Optional.empty();
  }

  /** The seal that this base64 stands for. Null if it is none, or any other may replace it. */
  synchronized @Nullable Seal unlessCleared(String base64) {
    if (clearedTexts.contains(base64)) return null;
    var seal = Seal.parse(home, base64).orElse(null);
    if (seal == null || !isCleared(seal)) return seal;
    clearedTexts.add(base64);
    return null;
  }

  /** Treats a peer as one holder of many seals. */
  synchronized Optional<SealAnswer> answer(SealQuestion question, Object peer) {
    var digests = new ArrayList<Long>();
    for (var seal : question.seals()) {
      if (exchange(seal, peer).isPresent()) digests.add(seal.digest());
    }
    return exchange(null, peer).map(seal -> new SealAnswer(seal, digests));
  }

  /** Never, in a process whose clients take no seals. */
  public synchronized boolean isQuestionDue(long nowNanos) {
    return isWanted && nowNanos >= askAtNanos;
  }

  /** Its own seal comes first. */
  public synchronized SealQuestion ask(long nowNanos) {
    askAtNanos = nowNanos + ASK_EVERY_NANOS;
    var seals = new ArrayList<Seal>();
    if (newest != null) seals.add(newest);
    seals.addAll(firstUncleared(SealQuestion.MAX_SEALS - seals.size()));
    return new SealQuestion(home, List.copyOf(seals));
  }

  private List<Seal> firstUncleared(int count) {
    while (true) {
      var first = waiting.first(count);
      var done = first.stream().filter(this::isCleared).toList();
      if (done.isEmpty()) return first;
      done.forEach(waiting::remove);
    }
  }

  public synchronized void take(SealAnswer answer) {
    if (newest != null && !answer.cleared().contains(newest.digest())) return;
    if (newest != null && !epochsOf(newest).equals(epochsOf(answer.newest()))) {
      // A snapshot may bring the former epochs back, and their seals must then be judged again.
      held.clear();
      cleared.clear();
      clearedTexts.clear();
    }
    newest = answer.newest();
    newest.entries().forEach(held::add);
    for (long digest : answer.cleared()) cleared.add(digest);
  }

  private boolean isCleared(Seal seal) {
    for (var entry : seal.entries()) {
      if (!held.contains(entry)) return cleared.contains(seal.digest());
    }
    return true;
  }

  private static List<Epoch> epochsOf(Seal seal) {
    return seal.entries().stream().map(SealedEntry::epoch).toList();
  }
}
