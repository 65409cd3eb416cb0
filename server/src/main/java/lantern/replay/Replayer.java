package lantern.replay;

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
import lantern.disk.Workers;
import lantern.topic.Topic;
import lantern.topic.Topics.Page;
import lantern.topic.Topics.Read;

/**
 * Answers reads. One thread serves recent cursors, whose events are in the page cache. Others serve
 * the rest, so that a wait for the disk delays only those who need the disk.
 */
public final class Replayer implements AutoCloseable {
  private static final int MAX_WAITING_READS = 250_000;
  private static final Duration RECENT = Duration.ofSeconds(60);

  /** A lane's window fits in the page cache where the whole log does not, so it pays to stay. */
  private static final Duration DEEP_STAY = Duration.ofSeconds(5);

  /** So that some decode while others wait for the disk, or for their clients. */
  private static final int DEEP_THREADS = 3;

  private final Topology topology;
  private final Function<Topic, Optional<View>> views;
  private final Backlog recent = new Backlog();
  private final Backlog deep = new Backlog();
  private final DeepCursors deepCursors = new DeepCursors();
  private final LongAdder bytesRead = new LongAdder();
  private final List<SerialExecutor> threads = new ArrayList<>();

  /** {@code views} gives nothing for a topic that this replica cannot answer for now. */
  public Replayer(Workers workers, Topology topology, Function<Topic, Optional<View>> views) {
    this.topology = topology;
    this.views = views;
    var recentBeat = new Worker.Beat(RECENT, Duration.ZERO, this::sendDeep, new ReentrantLock());
    var deepBeat =
        new Worker.Beat(
            Duration.ofMillis(Long.MAX_VALUE), DEEP_STAY, this::sendDeep, new ReentrantLock(true));
    start(workers.executor("replay-recent"), new Worker(recent, recentBeat, views, bytesRead));
    for (int i = 0; i < DEEP_THREADS; i++) {
      var worker = new Worker(deep, deepBeat, views, bytesRead);
      // So that pages are sent as fast as they are made, and live events before either.
      start(workers.lowPriorityExecutor("replay-deep"), worker);
    }
  }

  public void read(Read read, Consumer<Page> answer) {
    var view = views.apply(read.topic());
    var page = WaitingRead.answerWithoutEvents(read, view);
    if (page.isPresent()) answer.accept(page.get());
    else if (waitingReads() >= MAX_WAITING_READS) answer.accept(new Page.Unavailable());
    else enqueue(new WaitingRead(read.topic().lane(topology), read, answer, view.orElseThrow()));
  }

  /** Whether old cursors may wait so long that their lane must keep events past their time. */
  public boolean isBacklogged(LaneId lane) {
    return deep.size() >= Worker.CROWD_READS || deep.size(lane) > 0;
  }

  public long waitingReads() {
    return (long) recent.size() + deep.size();
  }

  public long bytesRead() {
    return bytesRead.sum();
  }

  /** Finishes the rounds under way. Reads that still wait are never answered. */
  @Override
  public void close() {
    recent.close();
    deep.close();
    threads.forEach(SerialExecutor::close);
  }

  private void enqueue(WaitingRead request) {
    var read = request.read();
    if (deepCursors.contains(read.topic(), read.after().seq())) sendDeep(request);
    else recent.add(request);
  }

  private void sendDeep(WaitingRead request) {
    Consumer<Page> answer =
        page -> {
          if (page instanceof Page.Events(var events, var head)
              && !events.isEmpty()
              && events.getLast().seq() < head.seq()) {
            deepCursors.add(request.read().topic(), events.getLast().seq());
          }
          request.answer().accept(page);
        };
    deep.add(new WaitingRead(request.lane(), request.read(), answer, request.asked()));
  }

  private void start(SerialExecutor thread, Runnable worker) {
    threads.add(thread);
    thread.execute(worker);
  }
}
