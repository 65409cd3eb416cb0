package lantern.replication.copying;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import lantern.base.admission.PublishService;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.identity.TokenId;
import lantern.base.log.Lane;
import lantern.base.revoked.HeadRaiser;
import lantern.base.revoked.HomeHistory;
import lantern.base.revoked.Register;
import lantern.base.revoked.RegisterPage;
import lantern.base.revoked.TokenCoverage;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.replication.consensus.Leaders;
import lantern.replication.publish.Publishing;
import org.jspecify.annotations.Nullable;

/**
 * At the leader of a home's register, copies every home's register, and marks the home as whole.
 * Its own is among them, since another lane may have lost heads that the register still lists.
 *
 * <p>Each step is a publish that may be repeated, so two replicas that both copy do no harm.
 */
public final class RevocationCopier {
  private static final System.Logger LOG = System.getLogger(RevocationCopier.class.getName());

  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(20);
  private static final long POLL_NANOS = SECONDS.toNanos(1);

  /** Until the home is whole, tokens wait. */
  private static final long EAGER_POLL_NANOS = MILLISECONDS.toNanos(250);

  /** A home that is silent for so long is not waited for, if a whole one has answered. */
  private static final long ABSENT_NANOS = SECONDS.toNanos(10);

  /** The work of one leader, in one history of the home. */
  private static final class Round {
    final HomeHistory history;
    final Map<Region, RegisterCopy> copies = new LinkedHashMap<>();
    long markedHead;
    boolean isMarking;
    long marksAtNanos;

    Round(HomeHistory history, long nowNanos) {
      this.history = history;
      this.marksAtNanos = nowNanos;
    }
  }

  private final Region home;
  private final Topology topology;
  private final List<Lane> homeLanes;
  private final Leaders leaders;
  private final Levels levels;
  private final PublishService publisher;
  private final LongSupplier wallMillis;
  private final Register register;
  private final Queue<Runnable> answers = new ArrayDeque<>();
  private @Nullable Round round;
  private boolean isStarted;
  private long nowNanos;
  private long reviewAtNanos;

  public RevocationCopier(
      Topology topology,
      List<Lane> homeLanes,
      Leaders leaders,
      Levels levels,
      Publishing publishing,
      LongSupplier wallMillis,
      long startNanos) {
    this.home = homeLanes.getFirst().id().home();
    this.topology = topology;
    this.homeLanes = homeLanes;
    this.leaders = leaders;
    this.levels = levels;
    this.publisher =
        (drafts, _, answer) ->
            publishing.publish(
                drafts, nowNanos, told -> answers.add(() -> answer.accept(told)), nowNanos);
    this.wallMillis = wallMillis;
    this.register = new Register(home, topology);
    this.reviewAtNanos = startNanos;
  }

  /** With auth off it is never started, and costs nothing. */
  public void start() {
    isStarted = true;
  }

  /** A replica that is stopping waits until it has no publish in hand. */
  public void stop() {
    isStarted = false;
  }

  /** Call it before publishing's turn. It sets no time of its own. */
  public void turn(long nowNanos) {
    this.nowNanos = nowNanos;
    if (!isStarted) return;
    for (Runnable answer; (answer = answers.poll()) != null; ) answer.run();
    if (nowNanos - reviewAtNanos < 0) return;
    reviewAtNanos = nowNanos + REVIEW_NANOS;
    var epochs = homeLanes.stream().map(lane -> lane.committed().epoch()).toList();
    if (!levels.allows(FeatureLevel.RELEASE_0_7)
        || leaders.appender(register.lane().number()).isEmpty()
        || epochs.contains(Epoch.NONE)) {
      round = null;
      return;
    }
    if (round == null || !round.history.epochs().equals(epochs))
      round = new Round(new HomeHistory(home, epochs), nowNanos);
    advance(round);
  }

  private void advance(Round current) {
    current.copies.keySet().retainAll(topology.regions());
    for (Region donor : topology.regions()) {
      current
          .copies
          .computeIfAbsent(
              donor, _ -> new RegisterCopy(donor, current.history, publisher, () -> nowNanos))
          .advance(current.markedHead == 0 ? EAGER_POLL_NANOS : POLL_NANOS);
    }
    if (current.isMarking || nowNanos - current.marksAtNanos < 0) return;
    coverageOf(current)
        .filter(coverage -> coverage.asHead() > current.markedHead)
        .ifPresent(coverage -> mark(current, coverage));
  }

  /** Empty until it has copied every register, or a whole one and all that answer. */
  private Optional<TokenCoverage> coverageOf(Round current) {
    var ends = current.copies.values().stream().flatMap(copy -> copy.end().stream()).toList();
    boolean hasAWholeOne = ends.stream().anyMatch(page -> page.mark() > 0);
    for (var copy : current.copies.entrySet()) {
      boolean isAbsent =
          !copy.getKey().equals(home) && copy.getValue().silentNanos() > ABSENT_NANOS;
      if (copy.getValue().end().isEmpty() && !(isAbsent && hasAWholeOne)) return Optional.empty();
    }
    // Another register's earlier start makes up for no notice that could not be copied.
    var partial = ends.stream().filter(page -> page.unlisted() > 0).toList();
    return (partial.isEmpty() ? ends : partial)
        .stream().map(this::coverageOf).reduce(TokenCoverage::plus);
  }

  private TokenCoverage coverageOf(RegisterPage end) {
    // A notice with no row is from before the upgrade, so it voids no token that is issued later.
    long afterUnlisted = Math.ceilDiv(wallMillis.getAsLong(), 1000) + TokenId.MAX_AHEAD_SECONDS;
    return TokenCoverage.inHead(end.mark())
        .orElse(
            end.unlisted() > 0
                ? new TokenCoverage(afterUnlisted, true)
                : TokenCoverage.of(end.epoch()));
  }

  private void mark(Round current, TokenCoverage coverage) {
    long head = coverage.asHead();
    var marks = new LinkedHashMap<Topic, Long>();
    marks.put(register.wholeMark(current.history.epochs().get(register.lane().number())), head);
    for (var lane : homeLanes) marks.put(current.history.wholeMark(lane.id(), topology), head);
    current.isMarking = true;
    current.marksAtNanos = nowNanos + EAGER_POLL_NANOS;
    HeadRaiser.raise(
        marks,
        publisher,
        nowNanos,
        failure -> {
          current.isMarking = false;
          if (failure.isPresent()) return;
          if (current.markedHead == 0)
            LOG.log(System.Logger.Level.INFO, "{0} holds the revocations of every home", home);
          current.markedHead = head;
        });
  }
}
