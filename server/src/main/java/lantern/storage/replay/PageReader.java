package lantern.storage.replay;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/** Makes passes on one thread. Its buffers and caches exist only while there are reads. */
final class PageReader implements AutoCloseable {
  /** A mapping keeps a deleted file's space, and its pages may be evicted again. */
  static final Duration KEEP_MAPPINGS = Duration.ofSeconds(3);

  /**
   * @param reach how far back in lane time a reader looks
   * @param older takes the reads that are beyond its reach
   */
  record Source(
      Function<Topic, Optional<View>> views,
      Duration reach,
      Consumer<WaitingRead> older,
      LongAdder bytesRead) {}

  private final Source source;
  private final Mappings mappings = new Mappings();
  private final RunFiles files = new RunFiles(mappings);
  private @Nullable Fetcher fetcher;
  private boolean wasUsed;
  private long tidiedAtNanos;

  PageReader(Source source, long nowNanos) {
    this.source = source;
    this.tidiedAtNanos = nowNanos;
  }

  /**
   * Looks up some reads of one lane together, and then answers them in order.
   *
   * @param hasRoom asked before each page is filled
   * @return the reads that had no room, or met the lane just as it was replaced
   */
  List<WaitingRead> answer(
      List<WaitingRead> reads, Mappings.Demand demand, Predicate<Account> hasRoom) {
    wasUsed = true;
    if (fetcher == null) fetcher = new Fetcher(mappings, source.bytesRead);
    mappings.expect(demand);
    var pages = new ArrayDeque<OpenPage>(reads.size());
    var left = new ArrayList<WaitingRead>();
    for (var read : reads) {
      var view = source.views.apply(read.read().topic());
      var atOnce = WaitingRead.answerWithoutEvents(read.read(), view);
      if (atOnce.isPresent()) {
        read.answer(atOnce.get());
      } else if (!hasRoom.test(read.account())
          || (!pages.isEmpty() && !pages.getFirst().view.runs().equals(view.get().runs()))) {
        left.add(read);
      } else {
        read.keptValue(view.get())
            .ifPresentOrElse(read::answer, () -> pages.add(new OpenPage(read, view.get())));
      }
    }
    if (!pages.isEmpty()) fill(pages, fetcher, hasRoom, left);
    return left;
  }

  /** Lets go of mappings that are a few seconds old and, if no read came meanwhile, of all else. */
  void tidy(long nowNanos) {
    if (nowNanos - tidiedAtNanos < KEEP_MAPPINGS.toNanos()) return;
    tidiedAtNanos = nowNanos;
    if (wasUsed) mappings.close();
    else close();
    wasUsed = false;
  }

  @Override
  public void close() {
    mappings.close();
    if (fetcher != null) fetcher.close();
    fetcher = null;
  }

  private void fill(
      Deque<OpenPage> pages, Fetcher from, Predicate<Account> hasRoom, List<WaitingRead> left) {
    var view = pages.getFirst().view;
    long sinceMillis = view.clockMillis() - source.reach.toMillis();
    try {
      var older = new HashSet<>(PageSearch.find(pages, view.runs(), files, sinceMillis));
      for (; !pages.isEmpty(); pages.removeFirst()) {
        var page = pages.getFirst();
        if (page.isAnswered()) continue;
        if (page.needsExpiredEvents()) view.runs().noteReplay();
        if (older.contains(page)) source.older.accept(page.request);
        else if (hasRoom.test(page.request.account())) from.fill(page);
        else left.add(page.request);
      }
    } catch (InternalError mappedFileWasCutShort) {
      // Plain reads then find the damage, and have it repaired.
      mappings.close();
      for (var page : pages) {
        if (!page.isAnswered()) page.stop(new Page.Unavailable());
      }
    } finally {
      files.forgetBlocks();
    }
  }
}
