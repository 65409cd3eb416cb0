package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.seal.SealDesk;
import lantern.base.seal.SealDesk.Shown;
import org.jspecify.annotations.Nullable;

/**
 * The homes for which one connection is owed a new seal. Once the seal that it brought has been
 * cleared, each later one of this process may replace it, so nothing more is kept.
 */
final class OwedSeals {
  private static final long RENEW_NANOS = SECONDS.toNanos(25);

  private final SealDesk desk;
  private final Statuses statuses;
  private List<Shown> owed;
  private long renewAtNanos;

  OwedSeals(SealDesk desk, List<Shown> shown, Statuses statuses, long nowNanos) {
    this.desk = desk;
    this.statuses = statuses;
    this.owed = shown;
    this.renewAtNanos = nowNanos + RENEW_NANOS;
    statuses.forEachHome(this::owe);
  }

  /** A home whose seal has yet to be cleared keeps its place. */
  void owe(Region home) {
    if (Shown.hasHome(owed, home)) return;
    owed = Stream.concat(owed.stream(), Stream.of(new Shown(home, null))).toList();
  }

  /** Whether {@link #tell} has any to send. Those that wait are shown to the desk again. */
  boolean hasNews(@Nullable String user, long nowNanos) {
    if (nowNanos - renewAtNanos >= 0) {
      renewAtNanos = nowNanos + RENEW_NANOS;
      statuses.forEachHome(this::owe);
    }
    for (var shown : owed) if (desk.exchange(shown, user).isPresent()) return true;
    return false;
  }

  void tell(@Nullable String user, Consumer<Frame> send) {
    if (owed.isEmpty()) return;
    var left = new ArrayList<Shown>(0);
    for (var shown : owed) {
      desk.exchange(shown, user)
          .ifPresentOrElse(seal -> send.accept(new Frame.NewSeal(seal)), () -> left.add(shown));
    }
    owed = List.copyOf(left);
  }
}
