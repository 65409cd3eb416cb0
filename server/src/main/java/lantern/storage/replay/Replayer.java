package lantern.storage.replay;

import static lantern.storage.disk.Worker.Next.AT_ONCE;
import static lantern.storage.disk.Worker.Next.WHEN_WOKEN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import lantern.base.batch.HeldDictionaries;
import lantern.base.cluster.Column;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Topology;
import lantern.base.config.HeapPlan;
import lantern.base.config.HeapPlan.Budget;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Answer;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.storage.disk.SerialExecutor;
import lantern.storage.disk.Worker;
import lantern.storage.disk.Workers;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads. One that comes alone is read by itself, on a thread that crowds never use. Those
 * that come in crowds share passes over their lanes, as fast as their readers take the pages.
 *
 * <p>Either kind is tried first in the last minute of its lane, which is in the page cache. Older
 * cursors then go to threads of their own, so a wait for the disk delays only those who need it.
 */
public final class Replayer implements AutoCloseable {
  /**
   * @param waitingBytes of reads that wait for their turn
   * @param unsentBytes of pages that the replica's own clients hold, past which their crowd waits.
   *     The port's budget has those pages
   * @param keptBytes of pages that are kept for crowds of those clients
   */
  public record Limits(long waitingBytes, long unsentBytes, long keptBytes) {
    public static Limits of(HeapPlan plan) {
      return new Limits(
          plan.bytes(Budget.WAITING_READS),
          Math.min(MAX_UNSENT_BYTES, plan.bytes(Budget.REPLAY_PAGES) / 4),
          Math.min(MAX_KEPT_BYTES, plan.bytes(Budget.REPLAY_CACHE)));
    }
  }

  private static final long WAITING_READ_BYTES = 400;

  /** Further ones join the crowd. */
  private static final int MAX_LONE_READS = 128;

  private static final long MAX_UNSENT_BYTES = 16 << 20;
  private static final long MAX_KEPT_BYTES = 16 << 20;

  /** An answer with no event takes memory too. */
  private static final long ANSWER_BYTES = 64;

  private static final Duration RECENT = Duration.ofSeconds(60);
  private static final Duration ANY_AGE = Duration.ofMillis(Long.MAX_VALUE);

  /** A read that has waited this long for its first pass may well have an old cursor. */
  private static final Duration HELD_UP = Duration.ofSeconds(1);

  /** A lane's window fits in the page cache where the whole log does not, so it pays to stay. */
  private static final Duration OLD_STAY = Duration.ofSeconds(5);

  /** So that some decode while others wait for the disk, or for their clients. */
  private static final int MIN_OLD_SWEEPERS = 3;

  private final Workers workers;
  private final Topology topology;
  private final Function<Topic, Optional<View>> views;
  private final Account own;
  private final long maxWaitingReads;
  private final AtomicLong waiting = new AtomicLong();

  /** One for each sweeper, so that a lane's newest files are mapped only once. */
  private final List<Crowd> recent = new ArrayList<>();

  private final Crowd old = new Crowd();
  private final ColdCursors coldCursors = new ColdCursors();
  private final LongAdder bytesRead = new LongAdder();
  private final List<Runnable> closers = new ArrayList<>();
  private final Lone loneRecent;
  private final Lone loneOld;

  /**
   * @param views gives nothing for a topic that this replica cannot answer for now
   * @param sweepers how many threads a crowd may keep busy
   */
  public Replayer(
      Workers workers,
      Topology topology,
      Function<Topic, Optional<View>> views,
      int sweepers,
      Limits limits) {
    this.own = new Account(false, limits::unsentBytes);
    this.maxWaitingReads = limits.waitingBytes / WAITING_READ_BYTES;
    this.workers = workers;
    this.topology = topology;
    this.views = views;
    this.loneOld = new Lone("replay-old", ANY_AGE, old::add, old::add);
    this.loneRecent = new Lone("replay", RECENT, loneOld::add, this::addToRecent);
    for (int i = 0; i < sweepers; i++) {
      recent.add(new Crowd());
      startSweeper("replay-crowd", recent.getLast(), RECENT, null);
    }
    var stay = new Sweeper.Stay(OLD_STAY, new ReentrantLock(true));
    for (int i = 0; i < Math.max(sweepers, MIN_OLD_SWEEPERS); i++) {
      startSweeper("replay-old-crowd", old, ANY_AGE, stay);
    }
  }

  /** For the replica's own clients. The cursor is judged by {@code view}, whatever the wait. */
  public void read(Read read, Optional<View> view, Consumer<Page> answer) {
    read(own, read, view, page -> answer.accept((Page) page));
  }

  /** As {@link Topics#backlog}, which is what paces a crowd of the replica's own clients. */
  public void backlog(long moreBytes) {
    charge(own, moreBytes);
  }

  public PackedReader packedReader(LongSupplier budgetBytes) {
    return new PackedReader(new Account(true, budgetBytes));
  }

  /** As a {@link Topics.Reader}, for a caller that has looked the topic up. */
  public final class PackedReader {
    private final Account account;
    private final HeldDictionaries dictionaries = new HeldDictionaries();

    private PackedReader(Account account) {
      this.account = account;
    }

    public void read(Read read, Optional<View> view, Consumer<Answer> callback) {
      Consumer<Answer> charging =
          answer -> {
            charge(account, ANSWER_BYTES + answer.heapBytes() + dictionaries.hold(answer));
            callback.accept(answer);
          };
      Replayer.this.read(account, read, view, charging);
    }

    public void release(Answer answer) {
      charge(account, -ANSWER_BYTES - answer.heapBytes() - dictionaries.release(answer));
    }

    public void close() {
      account.close();
      recent.forEach(crowd -> crowd.forget(account));
      old.forget(account);
    }
  }

  /** Whether old cursors may wait so long that their lane must keep events past their time. */
  public boolean isBacklogged(LaneId lane) {
    long nowNanos = workers.nanoTime();
    return old.size() >= Crowd.DENSE_READS
        || old.size(lane) > 0
        || !loneOld.reads.isEmpty()
        || nowNanos - recentOf(lane).oldestNanos(lane).orElse(nowNanos) >= HELD_UP.toNanos();
  }

  public long waitingReads() {
    return waiting.get();
  }

  public long bytesRead() {
    return bytesRead.sum();
  }

  /** Finishes the rounds under way. Reads that still wait are never answered. */
  @Override
  public void close() {
    closers.forEach(Runnable::run);
  }

  private void read(Account account, Read read, Optional<View> view, Consumer<Answer> callback) {
    var atOnce = WaitingRead.answerWithoutEvents(read, view);
    int rank =
        atOnce.isPresent() ? Account.REFUSED : account.admit(read, maxWaitingReads - waiting.get());
    if (rank == Account.REFUSED) {
      callback.accept(atOnce.orElseGet(Page.Unavailable::new));
      return;
    }
    waiting.incrementAndGet();
    long nowNanos = workers.nanoTime();
    var lane = read.topic().lane(topology);
    var request =
        new WaitingRead(lane, read, callback, view.orElseThrow(), nowNanos, account, rank, waiting);
    if (coldCursors.contains(read.topic(), read.after().seq())) addToOld(request);
    else if (account.arrivesAlone(rank, !read.underWay(), nowNanos)) loneRecent.add(request);
    else addToRecent(request);
  }

  /**
   * A column's lanes all have the same number, modulo four, so that alone would pick one thread.
   */
  private Crowd recentOf(LaneId lane) {
    int mixed = lane.hashCode() + lane.number() / Column.MAX_COUNT;
    return recent.get(Math.floorMod(mixed, recent.size()));
  }

  private void addToRecent(WaitingRead request) {
    recentOf(request.lane()).add(request);
  }

  private void addToOld(WaitingRead request) {
    old.add(request.whenAnswered(answer -> coldCursors.note(request.read().topic(), answer)));
  }

  private void charge(Account account, long bytes) {
    if (!account.charge(bytes)) return;
    recent.forEach(Crowd::wake);
    old.wake();
  }

  private void startSweeper(String name, Crowd crowd, Duration reach, Sweeper.@Nullable Stay stay) {
    var thread = workers.executor(name);
    var reader = readerOn(thread, reach, this::addToOld);
    var worker = new Worker(thread, PageReader.KEEP_MAPPINGS);
    crowd.whenReady(worker::wake);
    worker.start(new Sweeper(crowd, stay, reader, worker, workers::nanoTime)::round);
  }

  private PageReader readerOn(SerialExecutor thread, Duration reach, Consumer<WaitingRead> older) {
    var source = new PageReader.Source(views, reach, older, bytesRead);
    var reader = new PageReader(source, workers.nanoTime());
    closers.add(
        () -> {
          thread.execute(reader::close); // Only its own thread may unmap its files.
          thread.close();
        });
    return reader;
  }

  /** A thread that answers reads one at a time, and its short queue. */
  private final class Lone {
    private final BlockingQueue<WaitingRead> reads = new ArrayBlockingQueue<>(MAX_LONE_READS);
    private final Consumer<WaitingRead> overflow;
    private final PageReader reader;
    private final Worker worker;

    Lone(String name, Duration reach, Consumer<WaitingRead> older, Consumer<WaitingRead> overflow) {
      var thread = workers.executor(name);
      this.overflow = overflow;
      this.reader = readerOn(thread, reach, older);
      this.worker = new Worker(thread, PageReader.KEEP_MAPPINGS);
      worker.start(this::round);
    }

    void add(WaitingRead read) {
      if (reads.offer(read)) worker.wake();
      else overflow.accept(read);
    }

    private Worker.Next round() {
      reader.tidy(workers.nanoTime());
      var read = reads.poll();
      if (read == null) return WHEN_WOKEN;
      reader
          .answer(List.of(read), Mappings.Demand.SCATTERED, Account::mayOverdraw)
          .forEach(overflow);
      return AT_ONCE;
    }
  }
}
