package lantern.node.admin;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import lantern.base.config.Config;
import lantern.node.replica.ReplicaReport;

/** Asks the parts of one replica how they are. */
public final class ReplicaProbe {
  private static final Duration CORE_TIMEOUT = Duration.ofSeconds(2);

  /** Dozens of balancers may each ask every second, and a report is dear. */
  private static final Duration READY_HOLDS = Duration.ofMillis(250);

  /** The thread that runs the lanes did not answer in time. */
  public static final class Stuck extends Exception {
    private static final long serialVersionUID = 1;
    static final String ADVICE =
        "its core thread does not answer; check its disk and processors, and restart it if that lasts";

    Stuck(Throwable cause) {
      super(ADVICE, cause);
    }
  }

  private final Admin.Parts parts;
  private final long startedNanos = System.nanoTime();
  private volatile long askCoreAtNanos = startedNanos;

  ReplicaProbe(Admin.Parts parts) {
    this.parts = parts;
  }

  static <T> T await(CompletableFuture<T> answer) throws Stuck {
    try {
      return answer.get(CORE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Stuck(e);
    } catch (ExecutionException | TimeoutException e) {
      throw new Stuck(e);
    }
  }

  ReplicaReport report() throws Stuck {
    return await(parts.controls().report());
  }

  /** Between the core's answers, it goes by what the client port does, and wakes no thread. */
  boolean isSurelyReady() {
    boolean isCoreHeard = System.nanoTime() - askCoreAtNanos < 0;
    return isCoreHeard && parts.controls().isReady() && parts.security().hasKeys();
  }

  Optional<String> notReady() throws Stuck {
    if (isSurelyReady()) return Optional.empty();
    long nowNanos = System.nanoTime();
    var why = notReady(report());
    askCoreAtNanos = why.isEmpty() ? nowNanos + READY_HOLDS.toNanos() : nowNanos;
    return why;
  }

  Optional<String> notVoting(boolean mayBeNoVoter) throws Stuck {
    ReplicaReport report = report();
    return notReady(report)
        .or(report::notVoting)
        .or(() -> mayBeNoVoter ? Optional.empty() : report.notAVoter());
  }

  Reading read() throws Stuck {
    var inForce = parts.config().inForce();
    Config config = inForce.config();
    var region = config.replica(parts.self()).region();
    ReplicaReport report = report();
    long nowNanos = System.nanoTime();
    return new Reading(
        inForce,
        region,
        Duration.ofNanos(nowNanos - startedNanos),
        notReady(report),
        report,
        Reading.Lag.all(config, region, parts.freshness()),
        parts.gateway().get(),
        parts.gateways().get(),
        parts.departedGateways().get().stream()
            .map(one -> Reading.departed(one, nowNanos))
            .toList(),
        await(parts.otherColumns().get()),
        parts.disk().get(),
        parts.index().get(),
        parts.meters().snapshot(nowNanos),
        parts.network().get(),
        parts.security().troubles(),
        parts.security().trustedKeys(),
        parts.security().certificateExpiries(),
        parts.security().hasRsaKeyForClients());
  }

  private Optional<String> notReady(ReplicaReport report) {
    if (report.notReady() != null) return Optional.of(report.notReady());
    if (!parts.controls().isReady()) return Optional.of("it is starting or stopping");
    if (!parts.security().hasKeys())
      return Optional.of("it has no token keys; check auth.jwks_url");
    return Optional.empty();
  }
}
