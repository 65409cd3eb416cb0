package lantern.base.seal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** While seals wait, so may their holders' subscriptions. */
  private static final long ASK_EARLY_NANOS = MILLISECONDS.toNanos(100);

  /** In a row. Each question at the usual pace earns one, so a storm cannot even double that. */
  private static final int MAX_EARLY_QUESTIONS = 20;

  private static final int REMEMBERED_TEXTS = 256;

  private final Region home;

  /** The entries of the seals that this process has held. Each of those cleared the one before. */
  private final NewestSet<SealedEntry> held = new NewestSet<>(REMEMBERED_ENTRIES);

  /** Other seals, whole, since the entries of a forged one say nothing. */
  private final NewestSet<Long> cleared = new NewestSet<>(WaitingSeals.MAX_HOLDERS);

  /** Of cleared seals. A storm brings the same few, which then need no decoding. */
  private final NewestSet<String> clearedTexts = new NewestSet<>(REMEMBERED_TEXTS);

  /** What is given for each cleared seal, so that all its holders share one. */
  private final Map<Seal, Seal> replacements = new HashMap<>();

  private final WaitingSeals waiting = new WaitingSeals();

  private @Nullable Seal newest;
  private boolean isWanted;
  private long askedAtNanos = Long.MIN_VALUE;
  private int earlyQuestions;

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
    if (shown == null) return Optional.ofNullable(newest);
    if (replacements.get(shown) instanceof Seal known) return Optional.of(known);
    if (firstUnclearedPart(shown) instanceof Seal part) {
      waiting.add(part, holder == null ? part : holder);
      return Optional.empty();
    }
    if (newest == null) return Optional.empty();
    if (replacements.size() == REMEMBERED_TEXTS) replacements.clear();
    return Optional.of(replacements.computeIfAbsent(shown, newest::replacing));
  }

  /** A part that is only carried needs no verdict until an epoch that it could end comes back. */
  private @Nullable Seal firstUnclearedPart(Seal seal) {
    var parts = seal.parts();
    for (int i = 0; i < parts.size(); i++) {
      var part = parts.get(i);
      if ((i == 0 || couldEndAnEpoch(part)) && !isCleared(part)) return part;
    }
    return null;
  }

  private boolean couldEndAnEpoch(Seal seal) {
    List<Epoch> present = newest == null ? List.of() : newest.epochs();
    return seal.entries().stream()
        .flatMap(entry -> entry.testimonies().stream())
        .anyMatch(testimony -> present.contains(testimony.epoch()));
  }

  /** The seal that this base64 stands for. Null if it is none, or any other may replace it. */
  synchronized @Nullable Seal unlessCleared(String base64) {
    if (clearedTexts.contains(base64)) return null;
    var seal = Seal.parse(home, base64).orElse(null);
    if (seal == null || newest == null || firstUnclearedPart(seal) != null) return seal;
    if (!newest.replacing(seal).equals(newest)) return seal;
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
    boolean hurries = !waiting.isEmpty() && earlyQuestions < MAX_EARLY_QUESTIONS;
    return isWanted && nowNanos >= askedAtNanos + (hurries ? ASK_EARLY_NANOS : ASK_EVERY_NANOS);
  }

  /** Its own seal comes first. */
  public synchronized SealQuestion ask(long nowNanos) {
    boolean isEarly = nowNanos < askedAtNanos + ASK_EVERY_NANOS;
    earlyQuestions = Math.max(0, earlyQuestions + (isEarly ? 1 : -1));
    askedAtNanos = nowNanos;
    var seals = new ArrayList<Seal>();
    if (newest != null) seals.add(newest);
    var shown = firstUncleared(SealQuestion.MAX_SEALS - seals.size());
    shown.forEach(waiting::noteAsked);
    seals.addAll(shown);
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
    if (!Objects.equals(newest, answer.newest())) replacements.clear();
    if (newest != null && !newest.epochs().equals(answer.newest().epochs())) {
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
}
