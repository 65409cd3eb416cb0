package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.base.cluster.Invariants.check;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lantern.base.admission.Outcome.Refused;
import lantern.base.admission.QueueGauge;
import lantern.base.fairness.FairQueue;
import lantern.base.fairness.FairQueue.Place;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex.Prepared;
import lantern.base.log.Room;
import lantern.replication.consensus.Appender;
import org.jspecify.annotations.Nullable;

/**
 * Turns the proposals that wait at a lane's leader into batches, and answers them on commit.
 * Projects take turns, so a flood from one delays another by a batch or two.
 */
final class Sequencer {
  /**
   * A batch ends with the proposal that would take its entry past this, if it compresses as the
   * last one did.
   */
  private static final int BATCH_BYTES = 1 << 20;

  /** Or past this before compression. With the largest request on top, any data fits an entry. */
  private static final int UNCOMPRESSED_BATCH_BYTES = 3584 << 10;

  /** Or one project's parts in all the home's lanes past this, for each worker. */
  private static final int PROJECT_BYTES_PER_WORKER = 2 << 20;

  /** A project's part grows with commits that take longer, since others wait for those anyway. */
  private static final long QUICK_COMMIT_NANOS = MILLISECONDS.toNanos(10);

  private static final int BACKLOG_BYTES = 6 << 20;

  /**
   * A proposal this near its deadline is refused, lest it pass while its batch is being prepared.
   */
  private static final long PREPARE_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The same once a batch has missed a deadline. The next would otherwise begin with proposals as
   * old, and a slow leader with a long queue would write none.
   */
  private static final long SECOND_TRY_NANOS = MILLISECONDS.toNanos(1000);

  /**
   * @param after the log's last entry when it was begun
   * @param overlaps it is large enough not to wait for that to commit
   */
  private record Preparing(
      List<Place<String, Proposal>> places,
      Prepared<Numbering.Batch> batch,
      Entry after,
      boolean overlaps,
      long atNanos) {}

  private final Lane lane;
  private final Registrar.Office office;
  private final Consumer<Proposal> notStored;
  private final int projectBatchBytes;
  private final int overlapFromBytes;
  private final FairQueue<String, Proposal> waiting = new FairQueue<>();
  private final WrittenBatches written;
  private final ProposalQueueLimit backlog = new ProposalQueueLimit();

  /** Used by the worker, so only between batches here. */
  private final Numbering.Limits limits;

  /** No later than the deadline of any proposal that has not been written. */
  private long firstDeadlineNanos = Long.MAX_VALUE;

  /** A project that has the lane to itself delays nobody, and may fill whole batches. */
  private long sharedUntilNanos = Long.MIN_VALUE;

  /** The projects that the last batch left waiting. Any other goes to the front. */
  private Set<String> passedOver = Set.of();

  private int batchBytes = BATCH_BYTES;
  private String lastProject = "";
  private @Nullable Preparing preparing;

  /**
   * @param notStored takes back a proposal that this replica will certainly never store
   */
  Sequencer(
      Lane lane,
      int homeLanes,
      int overlapFromBytes,
      Registrar.Office office,
      QueueGauge gauge,
      Consumer<Proposal> notStored,
      long nowNanos) {
    this.lane = lane;
    this.office = office;
    this.written = new WrittenBatches(lane, gauge);
    this.notStored = notStored;
    this.projectBatchBytes =
        Math.min(BATCH_BYTES, PROJECT_BYTES_PER_WORKER * lane.index().workers() / homeLanes);
    this.overlapFromBytes = overlapFromBytes;
    this.limits =
        new Numbering.Limits(
            new TopicThrottle(),
            new Rations(lane.index()::keys, homeLanes, nowNanos),
            new Rations(lane.index()::topics, homeLanes, nowNanos),
            new KeptRoom(lane.index(), homeLanes));
  }

  void add(Proposal proposal, long nowNanos) {
    if (waiting.isEmpty()) backlog.clear();
    if (passedOver.contains(proposal.project)
        && backlog.refuses(waiting.size(), proposal.deadlineNanos - nowNanos)) {
      proposal.refuse(Refused.OVERLOADED);
      return;
    }
    if (!proposal.project.equals(lastProject) && !proposal.drafts.getFirst().topic().isHidden()) {
      sharedUntilNanos = proposal.deadlineNanos;
      lastProject = proposal.project;
    }
    waiting.add(proposal.project, proposal, proposal.sizeBytes);
    firstDeadlineNanos = Math.min(firstDeadlineNanos, proposal.deadlineNanos);
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  boolean hasFullBatch() {
    return waiting.size() >= projectBatchBytes;
  }

  boolean isPreparing() {
    return preparing != null;
  }

  /** The next batch waits only for its worker, which will wake the core. */
  boolean awaitsWorker() {
    return preparing != null && !preparing.batch.isDone();
  }

  /**
   * If what waits could be prepared, and then written: the unapplied entries that it would follow.
   * Other threads apply them and drop them from memory, so the answer cannot be had twice.
   */
  Optional<List<Entry>> chanceToPrepare(Appender appender, long nowNanos) {
    boolean isReady =
        hasWaiting() && !isPreparing() && appender.isReady(isWorthOverlapping(), nowNanos);
    return isReady ? lane.unappliedIfFew() : Optional.empty();
  }

  private boolean isWorthOverlapping() {
    return waiting.size() >= overlapFromBytes;
  }

  /** Answers what has committed. */
  void settle(long nowNanos) {
    written.settle(nowNanos);
  }

  /** This replica no longer leads. */
  void giveBack() {
    abandonBatch();
    if (hasWaiting()) waiting.takeIf(_ -> true).forEach(notStored);
  }

  /**
   * Refuses what has waited too long, or cannot be written.
   *
   * @param isHomeLost nothing commits, though this replica may still hear a majority
   */
  void shed(Appender appender, boolean isHomeLost, long nowNanos) {
    if (!hasWaiting() && !isPreparing()) return;
    boolean isFull = appender.room() == Room.FULL;
    boolean isStuck = isHomeLost || (isFull && !lane.log().canAppend());
    if (!isStuck && nowNanos <= firstDeadlineNanos) return;
    Predicate<Proposal> isLate = proposal -> nowNanos + PREPARE_NANOS > proposal.deadlineNanos;
    var beingPrepared = preparing == null ? List.<Proposal>of() : proposalsIn(preparing.places);
    if (beingPrepared.stream().anyMatch(isLate)) {
      abandonBatch();
      isLate = proposal -> nowNanos + SECOND_TRY_NANOS > proposal.deadlineNanos;
    } else if (isStuck) {
      abandonBatch();
    }
    firstDeadlineNanos = nowNanos + PREPARE_NANOS;
    boolean isDamaged = lane.log().damagedPosition().isPresent() && lane.asOfNanos().isEmpty();
    var why = isHomeLost || isDamaged ? Refused.HOME_UNREACHABLE : Refused.OVERLOADED;
    for (var proposal : waiting.takeIf(isLate.or(_ -> isStuck))) {
      proposal.refuse(isFull ? Refused.NO_DISK_SPACE : why);
    }
  }

  /** Takes this turn's {@link #chanceToPrepare}. */
  void prepare(List<Entry> unapplied, Appender appender, long nowNanos) {
    check(preparing == null, "a lane's worker has one batch at a time");
    var backlogged =
        waiting.size() > BACKLOG_BYTES ? waiting.partiesWithOver(BATCH_BYTES) : Set.<String>of();
    limits.throttle().update(appender.room(), backlogged, nowNanos);
    limits.keys().update(nowNanos);
    limits.topics().update(nowNanos);
    boolean overlaps = isWorthOverlapping();
    long projectBytes = projectBatchBytes * Math.max(1, written.commitNanos() / QUICK_COMMIT_NANOS);
    long waitingBytes = waiting.size();
    var places = waiting.take(batchBytes, nowNanos < sharedUntilNanos ? projectBytes : batchBytes);
    backlog.noteServed(waitingBytes - waiting.size(), waiting.isEmpty(), nowNanos);
    passedOver = waiting.isEmpty() ? Set.of() : waiting.partiesWithOver(0);
    var proposals = places.stream().map(place -> place.item().drafts).toList();
    var index = lane.index();
    var last = lane.log().last();
    var epoch = last.epoch();
    var registrar = office.open(index, epoch, appender.lineage());
    var batch =
        index.prepare(
            unapplied,
            () -> {
              limits.keptBytes().update();
              return Numbering.batchOf(proposals, index, epoch, limits, registrar);
            });
    preparing = new Preparing(places, batch, last, overlaps, nowNanos);
  }

  /** Call it after {@link #shed}, so that no proposal is written after its deadline. */
  void writeIfPrepared(Appender appender, long nowNanos) {
    if (preparing == null || awaitsWorker() || !appender.isReady(preparing.overlaps, nowNanos))
      return;
    var proposals = proposalsIn(preparing.places);
    long takenAtNanos = preparing.atNanos;
    var last = lane.log().last();
    // Within a term only this sequencer adds events, so the numbers still follow the log's.
    boolean follows =
        last.term() == preparing.after.term() && last.epoch().equals(preparing.after.epoch());
    var batch = follows ? preparing.batch.result().orElse(null) : null;
    if (batch == null) abandonBatch();
    preparing = null;
    if (batch == null || proposals.isEmpty()) return;
    check(batch.outcomes().size() == proposals.size(), "a batch answers each of its proposals");
    for (var proposal : proposals) {
      check(nowNanos <= proposal.deadlineNanos, "no publish is written after its deadline");
      proposal.leave();
    }
    long takenBytes = proposals.stream().mapToLong(it -> it.sizeBytes).sum();
    batchBytes =
        Math.clamp(
            BATCH_BYTES * takenBytes / (1 + batch.body().length),
            BATCH_BYTES,
            UNCOMPRESSED_BATCH_BYTES);
    var entry = appender.write(batch.eventCount(), batch.body(), nowNanos);
    written.add(proposals, batch.outcomes(), entry, takenAtNanos, nowNanos);
  }

  /** Its proposals wait again, but no other batch starts until the worker has finished with it. */
  private void abandonBatch() {
    if (preparing == null) return;
    preparing.places.forEach(waiting::putBack);
    preparing =
        preparing.batch.isDone()
            ? null
            : new Preparing(List.of(), preparing.batch, preparing.after, true, preparing.atNanos);
  }

  private static List<Proposal> proposalsIn(List<Place<String, Proposal>> places) {
    return places.stream().map(Place::item).toList();
  }
}
