package lantern.replay;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.cluster.LaneId;
import lantern.topic.Topic;
import lantern.topic.Topics.Page;

/** Serves a backlog a lane at a time, so that reads which wait together share what is loaded. */
final class Worker implements Runnable {
  /** This many reads of one lane touch all of it that they span. */
  static final int CROWD_READS = 128;

  /** By the time that this many of a crowd are answered, nearly all that it needs is in memory. */
  private static final int LOADING_READS = 16;

  /** For mappings and open files, both of which keep a deleted file's space. */
  private static final Duration KEEP_FILES = Duration.ofSeconds(3);

  /** The clients of a crowded lane come back for their next pages: wait, while it is in memory. */
  private static final Duration LINGER = Duration.ofMillis(250);

  /**
   * @param reach how far back in lane time this worker reads
   * @param stay how long it may go on with a crowded lane, after those who were waiting at first
   * @param deeper takes the reads that are beyond its reach
   * @param disk held while loading for a crowd. Workers that shared the disk would all finish
   *     loading together, and then leave it idle together.
   */
  record Beat(Duration reach, Duration stay, Consumer<WaitingRead> deeper, Lock disk) {}

  private final Backlog backlog;
  private final Beat beat;
  private final Function<Topic, Optional<View>> views;
  private final Mappings mappings = new Mappings();
  private final RunFiles files = new RunFiles(mappings);
  private final EventCache cache = new EventCache();
  private final Fetcher fetcher;

  Worker(Backlog backlog, Beat beat, Function<Topic, Optional<View>> views, LongAdder bytesRead) {
    this.backlog = backlog;
    this.beat = beat;
    this.views = views;
    this.fetcher = new Fetcher(cache, mappings, bytesRead);
  }

  @Override
  public void run() {
    try (fetcher) {
      while (!backlog.isClosed()) serveUntil(System.nanoTime() + KEEP_FILES.toNanos());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void serveUntil(long endNanos) throws InterruptedException {
    try (mappings) {
      while (backlog.claimLane(endNanos).orElse(null) instanceof LaneId lane) {
        serve(lane);
        backlog.release(lane);
      }
    }
  }

  private void serve(LaneId lane) throws InterruptedException {
    boolean isCrowded = backlog.size(lane) >= CROWD_READS;
    if (isCrowded) load(lane);
    isCrowded |= round(lane);
    if (!isCrowded || beat.stay.isZero()) return;
    long endNanos = System.nanoTime() + beat.stay.toNanos();
    while (System.nanoTime() - endNanos < 0 && backlog.await(lane, LINGER)) round(lane);
  }

  private void load(LaneId lane) {
    beat.disk.lock();
    try {
      mappings.expectCrowd(true);
      for (int i = 0; i < LOADING_READS && !backlog.isClosed(); i++) answer(backlog.take(lane));
    } finally {
      beat.disk.unlock();
    }
  }

  /** Answers those who are waiting now. Returns whether there was ever a crowd. */
  private boolean round(LaneId lane) {
    boolean isCrowded = false;
    for (int left = backlog.size(lane); left > 0 && !backlog.isClosed(); left--) {
      isCrowded = isCrowded || backlog.size(lane) >= CROWD_READS;
      mappings.expectCrowd(isCrowded);
      answer(backlog.take(lane));
    }
    return isCrowded;
  }

  private void answer(WaitingRead request) {
    var view = views.apply(request.read().topic());
    var atOnce = WaitingRead.answerWithoutEvents(request.read(), view);
    if (atOnce.isPresent()) request.answer().accept(atOnce.get());
    else fill(new OpenPage(request, view.orElseThrow(), cache));
  }

  private void fill(OpenPage page) {
    fetcher.fillFromCache(page);
    if (page.isAnswered()) return;
    try {
      switch (Trail.find(page, files, page.view.clockMillis() - beat.reach.toMillis())) {
        case Trail.Found(var steps) -> {
          for (int i = 0; i < steps.size() && !page.isAnswered(); i++) {
            fetcher.fill(page, steps.get(i));
          }
          if (!page.isAnswered()) page.stop(new Page.Unavailable());
        }
        case Trail.Gone() -> page.stop(new Page.Expired(page.view.head()));
        case Trail.Deeper() -> beat.deeper.accept(page.request);
      }
    } catch (IOException damagedOrDropped) {
      page.stop(new Page.Unavailable());
    }
  }
}
