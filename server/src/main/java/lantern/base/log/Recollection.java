package lantern.base.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.log.Testimony.Saw;
import lantern.base.topic.Epoch;

/**
 * What a process knew of a lane each time that it lost its place there. Any of it may be the only
 * evidence of a rollback, now or after a later one. No telling is acknowledged, so it is told again
 * and again, ever more seldom, for as long as the lane is in the epoch that it could end.
 */
public final class Recollection {
  static final int KEPT = 32;

  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(250);
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(60);

  /** Oldest first. */
  private final List<Testimony> kept = new ArrayList<>(0);

  private Epoch toldIn = Epoch.NONE;
  private long toldAtNanos;
  private long pauseNanos;

  public void add(Testimony testimony) {
    toldIn = Epoch.NONE;
    kept.remove(testimony);
    kept.add(testimony);
    if (kept.size() <= KEPT) return;
    kept.remove(kept.stream().filter(this::isOutdone).findFirst().orElse(kept.getFirst()));
  }

  /** A recovery that loses an entry loses all the later ones of its term too. */
  private boolean isOutdone(Testimony one) {
    return one instanceof Saw(var entry, long term)
        && kept.stream()
            .anyMatch(
                it ->
                    it instanceof Saw other
                        && other.epoch().equals(entry.epoch())
                        && other.term() == term
                        && other.entry().position() > entry.position());
  }

  public boolean isEmpty() {
    return kept.isEmpty();
  }

  public List<Testimony> all() {
    return List.copyOf(kept);
  }

  /**
   * What to tell the home now. Pauses pass only while the home is heard, so that a cut of any
   * length is followed by prompt tellings.
   *
   * @param heardAtNanos when the home is last known to have worked
   */
  public List<Testimony> due(Epoch present, OptionalLong heardAtNanos, long nowNanos) {
    if (kept.isEmpty() || heardAtNanos.isEmpty()) return List.of();
    boolean isRepeat = present.equals(toldIn);
    if (isRepeat && heardAtNanos.getAsLong() - toldAtNanos < pauseNanos) return List.of();
    pauseNanos = isRepeat ? Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS) : FIRST_PAUSE_NANOS;
    toldIn = present;
    toldAtNanos = nowNanos;
    return kept.stream().filter(it -> it.epoch().equals(present)).toList();
  }
}
