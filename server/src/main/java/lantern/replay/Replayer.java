package lantern.replay;

import static lantern.disk.Worker.Next.AT_ONCE;
import static lantern.disk.Worker.Next.WHEN_WOKEN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.cluster.LaneId;
import lantern.cluster.Topology;
import lantern.disk.SerialExecutor;
import lantern.disk.Worker;
import lantern.disk.Workers;
import lantern.fairness.Shares;
import lantern.topic.Topic;
import lantern.topic.Topics.Page;
import lantern.topic.Topics.Read;

/**
 * Answers reads. Recent cursors, whose events are in the page cache, have one queue and old ones
 * another, so that a wait for the disk delays only those who need the disk. One thread serves the
 * first, by lane and by rank in turn. The second has threads of both kinds.
 */
public final class Replayer implements AutoCloseable {
  /** One that waits takes about 400 bytes. */
  private static final long MAX_WAITING_READS =
      Math.min(250_000, Runtime.getRuntime().maxMemory() / 2048);

  private static final Duration RECENT = Duration.ofSeconds(60);

  /** A lane's window fits in the page cache where the whole log does not, so it pays to stay. */
  private static final Duration COLD_STAY = Duration.ofSeconds(5);

  /** So that some decode while others wait for the disk, or for their clients. */
  private static final int COLD_THREADS = 3;

  private final Workers workers;
  private final Topology topology;
  private final Function<Topic, Optional<View>> views;
  private final Shares<Object> places = new Shares<>(MAX_WAITING_READS);
  private final ReadQueue recent = new ReadQueue();
  private final ReadQueue cold = new ReadQueue();
  private final ColdCursors coldCursors = new ColdCursors();
  private final LongAdder bytesRead = new LongAdder();
  private final List<Runnable> closers = new ArrayList<>();

  /** {@code views} gives nothing for a topic that this replica cannot answer for now. */
  public Replayer(Workers workers, Topology topology, Function<Topic, Optional<View>> views) {
    this.workers = workers;
    this.topology = topology;
    this.views = views;
    var near = new PageReader.Source(views, RECENT, this::sendToCold, bytesRead);
    var far =
        new PageReader.Source(
            views, Duration.ofMillis(Long.MAX_VALUE), this::sendToCold, bytesRead);
    var passThrough = new LaneServer.Policy(Duration.ZERO, new ReentrantLock(), true);
    serveByLane(recent, passThrough, near, workers.executor("replay-recent"));
    var stay = new LaneServer.Policy(COLD_STAY, new ReentrantLock(true), false);
    for (int i = 0; i < COLD_THREADS; i++) {
      // So that pages are sent as fast as they are made, and live events before either.
      serveByLane(cold, stay, far, workers.lowPriorityExecutor("replay-cold"));
    }
    serveByRank(cold, far, workers.executor("replay-cold-rank"));
  }

  public void read(Read read, Consumer<Page> answer) {
    var view = views.apply(read.topic());
    var page = WaitingRead.answerWithoutEvents(read, view);
    if (page.isPresent()) answer.accept(page.get());
    else if (!places.tryTake(read.asker().user(), 1)) answer.accept(new Page.Unavailable());
    else enqueue(read, answer, view.orElseThrow());
  }

  /** Whether old cursors may wait so long that their lane must keep events past their time. */
  public boolean isBacklogged(LaneId lane) {
    return cold.size() >= LaneServer.CROWD_READS || cold.size(lane) > 0;
  }

  public long waitingReads() {
    return (long) recent.size() + cold.size();
  }

  public long bytesRead() {
    return bytesRead.sum();
  }

  /** Finishes the rounds under way. Reads that still wait are never answered. */
  @Override
  public void close() {
    closers.forEach(Runnable::run);
  }

  private void enqueue(Read read, Consumer<Page> answer, View view) {
    Consumer<Page> leave =
        page -> {
          places.giveBack(read.asker().user(), 1);
          answer.accept(page);
        };
    var request = new WaitingRead(read.topic().lane(topology), read, leave, view);
    if (coldCursors.contains(read.topic(), read.after().seq())) sendToCold(request);
    else recent.add(request);
  }

  private void sendToCold(WaitingRead request) {
    Consumer<Page> answer =
        page -> {
          if (page instanceof Page.Events(var events, var head)
              && !events.isEmpty()
              && events.getLast().seq() < head.seq()) {
            coldCursors.add(request.read().topic(), events.getLast().seq());
          }
          request.answer().accept(page);
        };
    cold.add(new WaitingRead(request.lane(), request.read(), answer, request.asked()));
  }

  private void serveByLane(
      ReadQueue queue, LaneServer.Policy policy, PageReader.Source source, SerialExecutor thread) {
    var reader = readerOn(thread, source);
    var worker = new Worker(thread, PageReader.KEEP_MAPPINGS);
    queue.whenALaneGetsReads(worker::wake);
    worker.start(new LaneServer(queue, policy, reader, worker, workers::nanoTime)::round);
  }

  private void serveByRank(ReadQueue queue, PageReader.Source source, SerialExecutor thread) {
    var reader = readerOn(thread, source);
    var worker = new Worker(thread, PageReader.KEEP_MAPPINGS);
    queue.whenRanksDiffer(worker::wake);
    worker.start(
        () -> {
          reader.tidy(workers.nanoTime());
          var request = queue.takeAheadOfOthers();
          request.ifPresent(it -> reader.answer(it, Mappings.Demand.SCATTERED));
          return request.isPresent() ? AT_ONCE : WHEN_WOKEN;
        });
  }

  private PageReader readerOn(SerialExecutor thread, PageReader.Source source) {
    var reader = new PageReader(source, workers.nanoTime());
    closers.add(
        () -> {
          thread.execute(reader::close); // Only its own thread may unmap its files.
          thread.close();
        });
    return reader;
  }
}
