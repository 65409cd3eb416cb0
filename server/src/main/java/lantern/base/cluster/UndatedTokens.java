package lantern.base.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Where one process stands with tokens that have a {@code sub} or {@code jti}, and no {@code iat}.
 * Feature level 4 refuses them, so their use holds that level back. Safe on any thread.
 */
public final class UndatedTokens {
  private static final long NOTE_EVERY_NANOS = MILLISECONDS.toNanos(100);

  /** A process only moves down this list. The order is a peer format. */
  public enum Rule {
    /** They wait. A new cluster takes none, and a new home cannot yet tell that it is in one. */
    UNKNOWN,
    /** The cluster has run a release that took them, and has yet to reach the level. */
    TAKEN,
    REFUSED
  }

  /**
   * @param gateway null if the token was shown to this process
   */
  public record Sighting(@Nullable ReplicaId gateway, long atNanos) {}

  private volatile Rule rule = Rule.UNKNOWN;
  private volatile @Nullable Sighting last;

  public Rule rule() {
    return rule;
  }

  /** A gateway is told no level, but learns this much of it with the rule. */
  public boolean isLevelInForce() {
    return rule == Rule.REFUSED;
  }

  /** Only one thread may call this. */
  public void learn(Rule told) {
    if (told.compareTo(rule) > 0) rule = told;
  }

  public void note(Sighting use) {
    if (last instanceof Sighting it && use.atNanos - it.atNanos < NOTE_EVERY_NANOS) return;
    synchronized (this) {
      if (!(last instanceof Sighting it) || use.atNanos - it.atNanos > 0) last = use;
    }
  }

  public Optional<Sighting> lastUse() {
    return Optional.ofNullable(last);
  }

  public OptionalLong lastUsedAgo(long nowNanos) {
    return last instanceof Sighting it
        ? OptionalLong.of(Math.max(0, nowNanos - it.atNanos))
        : OptionalLong.empty();
  }
}
