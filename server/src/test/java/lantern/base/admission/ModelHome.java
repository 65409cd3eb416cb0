package lantern.base.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import lantern.base.cluster.Region;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Doors in front of a model of a home, quick enough to sweep. Each lane commits one batch at a
 * time. Batches cross one network in turn, and then share the next fsync.
 */
final class ModelHome {
  private static final Outcome.Stored STORED =
      new Outcome.Stored(new Cursor(new Epoch(1), 1), false);
  private static final int BATCH_BYTES_OF_ALL_LANES = 8 << 20;
  private static final long DEADLINE_NANOS = 3_000_000_000L;

  /** What became of the publishes that were first sent in one stretch of time. */
  static final class Stretch {
    long refused;
    long slowestRefusalMillis;
    final List<Long> storedMillis = new ArrayList<>();

    long medianMillis() {
      return storedMillis.stream().sorted().toList().get(storedMillis.size() / 2);
    }
  }

  private record Event(long atNanos, long order, Runnable action) {}

  private static final class Lane {
    final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    boolean isCommitting;
    long stoppedUntilNanos;

    /** How many times {@link #busyMillis} its leader's host makes publishes wait just now. */
    double busyTimes = 1;
  }

  final Draft draft;
  double syncMillis;

  /** A commit waits up to this much longer for followers, though the leader's disk is quick. */
  double followerMillis;

  /** See {@link #beBusy}. */
  private double busyMillis;

  /** The doors of the connections that are free, in the order they became so. Null with no pool. */
  private @Nullable ArrayDeque<AdmissionController> pool;

  /** Attempts that wait for a connection. */
  private final ArrayDeque<Runnable> heldUp = new ArrayDeque<>();

  /** As a leader of 0.7.0 does not. */
  boolean reportsQueues = true;

  /** How often a client sends a publish that is refused, a second apart. */
  int tries = 1;

  /** Of a second project, with small events. Its publishes are in no stretch but {@link #quiet}. */
  double quietPerSecond;

  Stretch quiet = new Stretch();

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Lane> lanes = new ArrayList<>();
  private final List<AdmissionController> doors = new ArrayList<>();
  private final QueueGauge gauge = new QueueGauge();
  private final Draft quietDraft;
  private final int oneWayMillis;
  private final double capacity;
  private List<Runnable> unsynced = new ArrayList<>();
  private Stretch stretch = new Stretch();
  private double perSecond = 1;
  private boolean isSyncing;
  private long networkFreeAtNanos;
  private long nowNanos;
  private long order;

  /**
   * @param capacity the events a second that its network carries
   */
  ModelHome(double syncMillis, int oneWayMillis, int laneCount, int doorCount, double capacity) {
    this.syncMillis = syncMillis;
    this.oneWayMillis = oneWayMillis;
    this.capacity = capacity;
    var topic = Topic.parse(oneWayMillis == 0 ? "lisbon/a/b" : "sydney/a/b").orElseThrow();
    this.draft = new Draft(topic, new byte[10_000], null, OptionalLong.empty());
    var other = Topic.parse(topic.home().name() + "/quiet/b").orElseThrow();
    this.quietDraft = new Draft(other, new byte[200], null, OptionalLong.empty());
    for (int i = 0; i < laneCount; i++) lanes.add(new Lane());
    for (int i = 0; i < doorCount; i++) {
      doors.add(
          new AdmissionController(
              (_, askedAtNanos, answer) -> store(askedAtNanos, answer),
              new InFlight(32 << 20),
              new Region("lisbon"),
              () -> nowNanos));
    }
    turnDoors();
    commitNoOps();
    offer();
  }

  Stretch run(double eventsPerSecond, double seconds) {
    perSecond = eventsPerSecond;
    stretch = new Stretch();
    long endNanos = nowNanos + (long) (seconds * 1e9);
    while (events.element().atNanos < endNanos) {
      var next = events.remove();
      nowNanos = next.atNanos;
      next.action.run();
    }
    nowNanos = endNanos;
    return stretch;
  }

  /** As when their leaders die. */
  void stopLanes(int count, int millis) {
    for (var lane : lanes.subList(0, count)) {
      lane.stoppedUntilNanos = nowNanos + millis * 1_000_000L;
      after(millis, () -> commit(lane));
    }
  }

  /** Clients keep so many connections to each door, and use the one that has been free longest. */
  void usePool(int connectionsEach) {
    pool = new ArrayDeque<>();
    for (int i = 0; i < connectionsEach; i++) pool.addAll(doors);
  }

  /**
   * Publishes wait about this long for processors on the way to their leaders, whatever the load.
   * Each leader's host has good seconds and bad ones, and a request waits for the slowest of three.
   * One that has missed its deadline by then is refused.
   */
  void beBusy(double millis) {
    if (busyMillis == 0) lanes.forEach(this::varyHost);
    busyMillis = millis;
  }

  private void varyHost(Lane lane) {
    lane.busyTimes = Math.min(4, Math.exp(0.7 * random.nextGaussian()));
    after(random.nextDouble(500, 3000), () -> varyHost(lane));
  }

  private double processorMillis() {
    if (busyMillis == 0) return 0;
    double times = 0;
    for (int i = 0; i < 3; i++)
      times = Math.max(times, lanes.get(random.nextInt(lanes.size())).busyTimes);
    return busyMillis * times * random.nextDouble(0.3, 0.8);
  }

  private void offer() {
    after(1, this::offer);
    offer(draft, perSecond, stretch);
    if (quietPerSecond > 0) offer(quietDraft, quietPerSecond, quiet);
  }

  private void offer(Draft event, double rate, Stretch into) {
    double leftMillis = 1;
    while ((leftMillis -= random.nextExponential() * 1000 / rate) > 0) attempt(event, into, 1);
  }

  private void attempt(Draft draft, Stretch began, int number) {
    if (pool != null && pool.isEmpty()) {
      heldUp.add(() -> attempt(draft, began, number));
      return;
    }
    var door = pool == null ? doors.get(random.nextInt(doors.size())) : pool.remove();
    long askedAtNanos = nowNanos;
    Consumer<List<Outcome>> answer =
        outcomes -> {
          if (pool != null) after(1, () -> setFree(door));
          long millis = (nowNanos - askedAtNanos) / 1_000_000;
          if (outcomes.getFirst() instanceof Outcome.Stored) {
            began.storedMillis.add(millis);
            return;
          }
          began.refused++;
          began.slowestRefusalMillis = Math.max(began.slowestRefusalMillis, millis);
          if (number < tries) after(1000, () -> attempt(draft, began, number + 1));
        };
    var drafts = List.of(draft);
    if (door.turnsAway(Party.of(drafts), draft.sizeBytes(), number > 1, nowNanos)) {
      answer.accept(List.of(Outcome.Refused.OVERLOADED));
    } else {
      door.publish(drafts, nowNanos, answer);
    }
  }

  private void setFree(AdmissionController door) {
    requireNonNull(pool).add(door);
    if (!heldUp.isEmpty()) heldUp.remove().run();
  }

  private void store(long askedAtNanos, Consumer<List<Outcome>> answer) {
    var lane = lanes.get(random.nextInt(lanes.size()));
    after(
        oneWayMillis + processorMillis(),
        () -> {
          lane.waiting.add(() -> answer(askedAtNanos, answer));
          commit(lane);
        });
  }

  private void answer(long askedAtNanos, Consumer<List<Outcome>> answer) {
    if (busyMillis > 0 && nowNanos - askedAtNanos > DEADLINE_NANOS) {
      answer.accept(List.of(Outcome.Refused.OVERLOADED));
      return;
    }
    int queuedMillis = gauge.queuedMillis(nowNanos - askedAtNanos - oneWayMillis * 1_000_000L);
    after(
        oneWayMillis,
        () -> answer.accept(List.of(reportsQueues ? STORED.queuedFor(queuedMillis) : STORED)));
  }

  private void commitNoOps() {
    after(100, this::commitNoOps);
    for (var lane : lanes) {
      if (!lane.isCommitting && lane.waiting.isEmpty()) lane.waiting.add(() -> {});
      commit(lane);
    }
  }

  private void commit(Lane lane) {
    if (lane.isCommitting || lane.waiting.isEmpty() || nowNanos < lane.stoppedUntilNanos) return;
    lane.isCommitting = true;
    var batch = new ArrayList<Runnable>();
    int most = BATCH_BYTES_OF_ALL_LANES / lanes.size() / draft.sizeBytes();
    while (batch.size() < most && !lane.waiting.isEmpty()) batch.add(lane.waiting.remove());
    long takenAtNanos = nowNanos;
    long bytes = (long) batch.size() * draft.sizeBytes();
    long loadBytes = gauge.noteWritten(bytes);
    networkFreeAtNanos =
        Math.max(networkFreeAtNanos, nowNanos) + (long) (batch.size() * 1e9 / capacity);
    long sentAtNanos = networkFreeAtNanos;
    LongConsumer committed =
        syncNanos -> {
          gauge.noteSettled(bytes);
          gauge.noteCommit(nowNanos - takenAtNanos, syncNanos, loadBytes);
          batch.forEach(Runnable::run);
          lane.isCommitting = false;
          commit(lane);
        };
    after(
        (networkFreeAtNanos - nowNanos) / 1e6,
        () -> {
          unsynced.add(
              () -> {
                long syncNanos = nowNanos - sentAtNanos;
                if (followerMillis == 0) committed.accept(syncNanos);
                else after(random.nextDouble(followerMillis), () -> committed.accept(syncNanos));
              });
          sync();
        });
  }

  private void sync() {
    if (isSyncing || unsynced.isEmpty()) return;
    isSyncing = true;
    var covered = unsynced;
    unsynced = new ArrayList<>();
    after(
        syncMillis * random.nextDouble(0.8, 1.2),
        () -> {
          isSyncing = false;
          covered.forEach(Runnable::run);
          sync();
        });
  }

  private void turnDoors() {
    doors.forEach(door -> door.turn(nowNanos));
    after(2, this::turnDoors);
  }

  private void after(double millis, Runnable action) {
    events.add(new Event(nowNanos + (long) (millis * 1e6), order++, action));
  }
}
