package lantern.replication.copying;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.base.revoked.HeadRaiser;
import lantern.base.revoked.HomeHistory;
import lantern.base.revoked.Register;
import lantern.base.revoked.RegisterPage;
import lantern.base.topic.Epoch;
import lantern.replication.consensus.Appender;
import lantern.replication.consensus.Leaders;
import lantern.replication.history.Lineage;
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
    final Lineage lineage;
    final Map<Region, RegisterCopy> copies = new LinkedHashMap<>();
    long markedHead;
    long markedUnbrokenSecond = Long.MAX_VALUE;
    boolean isMarking;
    long marksAtNanos;

    Round(HomeHistory history, Lineage lineage, long nowNanos) {
      this.history = history;
      this.lineage = lineage;
      this.marksAtNanos = nowNanos;
    }
  }

  private final Region home;
  private final Topology topology;
  private final List<Lane> homeLanes;
  private final Leaders leaders;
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
      Publishing publishing,
      LongSupplier wallMillis,
      long startNanos) {
    this.home = homeLanes.getFirst().id().home();
    this.topology = topology;
    this.homeLanes = homeLanes;
    this.leaders = leaders;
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
    var lineage = leaders.appender(register.lane().number()).map(Appender::lineage).orElse(null);
    if (lineage == null || epochs.contains(Epoch.NONE)) {
      round = null;
      return;
    }
    if (round == null || !round.history.epochs().equals(epochs) || !round.lineage.equals(lineage))
      round = new Round(new HomeHistory(home, epochs), lineage, nowNanos);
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
    var ends = current.copies.values().stream().flatMap(copy -> copy.end().stream()).toList();
    if (!hasCopiedEnough(current, ends)) return;
    var copied = new CopiedRegisters(ends, wallMillis.getAsLong());
    boolean hasAll = ends.size() == current.copies.size();
    long head = (hasAll ? copied.markAfter(current.lineage) : copied.mark()).asHead();
    if (head > current.markedHead || copied.unbrokenSecond() < current.markedUnbrokenSecond)
      mark(current, Math.max(head, current.markedHead), copied.unbrokenSecond());
  }

  /** That is every register, or a whole one and all that answer. */
  private boolean hasCopiedEnough(Round current, List<RegisterPage> ends) {
    boolean hasAWholeOne = ends.stream().anyMatch(page -> page.mark() > 0);
    for (var copy : current.copies.entrySet()) {
      boolean isAbsent =
          !copy.getKey().equals(home) && copy.getValue().silentNanos() > ABSENT_NANOS;
      if (copy.getValue().end().isEmpty() && !(isAbsent && hasAWholeOne)) return false;
    }
    return true;
  }

  private void mark(Round current, long head, long unbrokenSecond) {
    Epoch epoch = current.history.epochs().get(register.lane().number());
    var marks =
        new LinkedHashMap<>(
            register.unbrokenFrom(unbrokenSecond, epoch, current.lineage.lastKeepingTerm()));
    marks.put(register.wholeMark(epoch), head);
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
          current.markedUnbrokenSecond = Math.min(current.markedUnbrokenSecond, unbrokenSecond);
        });
  }
}
