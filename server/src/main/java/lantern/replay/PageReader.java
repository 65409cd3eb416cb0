package lantern.replay;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.topic.Topic;
import lantern.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/** Answers reads on one thread. Its buffers and caches exist only while there are reads. */
final class PageReader implements AutoCloseable {
  /** A mapping keeps a deleted file's space, and its pages may be evicted again. */
  static final Duration KEEP_MAPPINGS = Duration.ofSeconds(3);

  /**
   * @param reach how far back in lane time a reader looks
   * @param colder takes the reads that are beyond its reach
   */
  record Source(
      Function<Topic, Optional<View>> views,
      Duration reach,
      Consumer<WaitingRead> colder,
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

  void answer(WaitingRead request, Mappings.Demand demand) {
    var view = source.views.apply(request.read().topic());
    var atOnce = WaitingRead.answerWithoutEvents(request.read(), view);
    if (atOnce.isPresent()) {
      request.answer().accept(atOnce.get());
      return;
    }
    wasUsed = true;
    if (fetcher == null) fetcher = new Fetcher(mappings, source.bytesRead);
    mappings.expect(demand);
    var page = fetcher.open(request, view.orElseThrow());
    try {
      fill(page, fetcher);
    } catch (IOException damagedOrDropped) {
      page.stop(new Page.Unavailable());
    } catch (InternalError mappedFileWasCutShort) {
      // Plain reads then find the damage, and have it repaired.
      mappings.close();
      if (!page.isAnswered()) page.stop(new Page.Unavailable());
    }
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

  private void fill(OpenPage page, Fetcher from) throws IOException {
    from.fillFromCache(page);
    if (page.isAnswered()) return;
    switch (ReadPlan.find(page, files, page.view.clockMillis() - source.reach.toMillis())) {
      case ReadPlan.Found(var steps) -> {
        for (int i = 0; i < steps.size() && !page.isAnswered(); i++) from.fill(page, steps.get(i));
        if (!page.isAnswered()) page.stop(new Page.Unavailable());
      }
      case ReadPlan.Gone() -> page.stop(new Page.Expired(page.view.head()));
      case ReadPlan.BeyondReach() -> source.colder.accept(page.request);
    }
  }
}
