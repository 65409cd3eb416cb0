package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lantern.base.cluster.Region;
import lantern.base.seal.Seal;
import lantern.base.seal.SealDesk;
import lantern.base.seal.SealDesk.Shown;
import org.jspecify.annotations.Nullable;

/** The seals that one connection's client holds, and the homes for which it is owed a new one. */
final class OwedSeals {
  private static final long RENEW_NANOS = SECONDS.toNanos(24);

  /** A renewed seal waits this long to share the write of an event or a ping. */
  private static final long SHARE_NANOS = SECONDS.toNanos(1);

  private static final class Holding {
    final Region home;
    @Nullable Seal seal;
    boolean isOwed = true;

    Holding(Region home, @Nullable Seal seal) {
      this.home = home;
      this.seal = seal;
    }
  }

  private final SealDesk desk;
  private final Statuses statuses;
  private final List<Holding> holdings = new ArrayList<>(1);
  private long renewAtNanos;

  /** False only if no holding is owed, which spares a look at each. */
  private boolean mayOwe = true;

  /** All that are owed only renew what the client holds. */
  private boolean areRenewals;

  OwedSeals(SealDesk desk, List<Shown> shown, Statuses statuses, long nowNanos) {
    this.desk = desk;
    this.statuses = statuses;
    this.renewAtNanos = nowNanos + RENEW_NANOS;
    shown.forEach(it -> holdings.add(new Holding(it.home(), it.seal())));
    statuses.forEachHome(this::owe);
  }

  void owe(Region home) {
    mayOwe = true;
    areRenewals = false;
    for (var holding : holdings) {
      if (!holding.home.equals(home)) continue;
      holding.isOwed = true;
      return;
    }
    holdings.add(new Holding(home, null));
  }

  /**
   * Whether {@link #tell} has any that are worth a write. Those that wait are shown to the desk
   * again.
   */
  boolean hasNews(@Nullable String user, long nowNanos) {
    if (nowNanos - renewAtNanos >= 0) {
      renewAtNanos = nowNanos + RENEW_NANOS;
      boolean owedAny = mayOwe;
      statuses.forEachHome(this::owe);
      areRenewals = !owedAny;
    }
    long renewedNanos = renewAtNanos - RENEW_NANOS;
    if (!mayOwe || (areRenewals && nowNanos - renewedNanos < SHARE_NANOS)) return false;
    for (var holding : holdings) if (next(holding, user) != null) return true;
    return false;
  }

  boolean mayOwe() {
    return mayOwe;
  }

  /** {@link #hasNews} is false before this moment, unless a seal is owed meanwhile. */
  long quietUntilNanos(long nowNanos) {
    return mayOwe ? nowNanos : renewAtNanos;
  }

  void tell(@Nullable String user, Consumer<Frame> send) {
    if (!mayOwe) return;
    mayOwe = false;
    for (var holding : holdings) {
      if (!(next(holding, user) instanceof Seal seal)) {
        mayOwe |= holding.isOwed;
        continue;
      }
      holding.seal = seal;
      holding.isOwed = false;
      send.accept(new Frame.NewSeal(seal));
    }
  }

  private @Nullable Seal next(Holding holding, @Nullable String user) {
    return holding.isOwed ? desk.of(holding.home).exchange(holding.seal, user).orElse(null) : null;
  }
}
