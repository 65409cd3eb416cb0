package lantern.base.serve;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import org.jspecify.annotations.Nullable;

/**
 * What the client port of every gateway and replica sees. A topic always has the same source, so no
 * subscriber is switched over, and the index of another column's lane is never asked, whatever it
 * still holds.
 */
public final class ServedTopics implements Topics {
  private final List<TopicSource> sources;
  private final List<SharedReads> reads;

  /**
   * @param sources a topic belongs to the first that takes it, or else to the last
   */
  public ServedTopics(LongSupplier nanoTime, TopicSource... sources) {
    this.sources = List.of(sources);
    this.reads = Stream.of(sources).map(source -> new SharedReads(source, nanoTime)).toList();
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return sources.get(sourceOf(topic)).head(topic);
  }

  @Override
  public Epoch quietSince(Topic topic, Cursor head) {
    return sources.get(sourceOf(topic)).quietSince(topic, head);
  }

  @Override
  public boolean fetch(Topic topic, Runnable then) {
    return fetchFor(null, topic, then);
  }

  @Override
  public boolean fetchFor(@Nullable String user, Topic topic, Runnable then) {
    return sources.get(sourceOf(topic)).fetchFor(user, topic, then);
  }

  @Override
  public void read(Read read, Consumer<Page> answer) {
    reads.get(sourceOf(read.topic())).read(read, answer);
  }

  @Override
  public void holdForReplay(Topic topic) {
    sources.get(sourceOf(topic)).holdForReplay(topic);
  }

  @Override
  public void backlog(long moreBytes) {
    for (var source : sources) source.backlog(moreBytes);
  }

  @Override
  public Tap tap(Consumer<List<Change>> sink) {
    return new ServedTap(sink);
  }

  private int sourceOf(Topic topic) {
    int source = 0;
    while (source < sources.size() - 1 && !sources.get(source).takes(topic)) source++;
    return source;
  }

  /** It has a queue from each source, so that one source's backlog never holds back another. */
  private final class ServedTap implements Tap {
    private final Consumer<List<Change>> sink;
    private final List<TapQueue> queues;

    ServedTap(Consumer<List<Change>> sink) {
      this.sink = sink;
      this.queues = sources.stream().map(source -> source.taps().open(this::pass)).toList();
    }

    @Override
    public Optional<Cursor> watch(Topic topic) {
      int source = sourceOf(topic);
      return sources.get(source).watch(topic, queues.get(source));
    }

    @Override
    public void unwatch(Topic topic) {
      int source = sourceOf(topic);
      sources.get(source).unwatch(topic, queues.get(source));
    }

    @Override
    public void taken(List<Change> changes) {
      var topic =
          switch (changes.getFirst()) {
            case Change.Published published -> published.event().topic();
            case Change.Jumped jumped -> jumped.topic();
          };
      queues.get(sourceOf(topic)).taken(changes);
    }

    @Override
    public void setBusy(boolean isBusy) {
      for (var queue : queues) queue.isBusy = isBusy;
    }

    private synchronized void pass(List<Change> changes) {
      sink.accept(changes);
    }
  }
}
