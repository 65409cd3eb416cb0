package lantern.storage.index;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import lantern.base.batch.TopicDigest;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Topology;
import lantern.base.topic.Cursor;
import lantern.base.topic.TapQueue;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.storage.replay.Replayer;
import lantern.storage.replay.View;
import org.jspecify.annotations.Nullable;

/** The {@link Topics} that a replica's lanes add up to. */
record AllTopics(
    Topology topology,
    Map<LaneId, Indexer> lanes,
    Replayer replayer,
    HeadFetcher fetcher,
    Function<Consumer<List<Change>>, TapQueue> newTap)
    implements Topics {
  static Optional<View> view(@Nullable Indexer lane, Topic topic) {
    return lane == null ? Optional.empty() : lane.history().view(TopicDigest.of(topic));
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return view(answeringLaneOf(topic), topic).map(View::head);
  }

  @Override
  public boolean hasEventIn(Topic topic, Cursor head) {
    return laneOf(topic) instanceof Indexer lane
        && lane.history().epochMarks.hasEvent(TopicDigest.of(topic), head.epoch(), head.seq());
  }

  @Override
  public boolean fetch(Topic topic, Runnable then) {
    var lane = laneOf(topic);
    return lane == null || !fetcher.start(lane.history(), TopicDigest.of(topic), then);
  }

  @Override
  public void read(Read read, Consumer<Page> answer) {
    Runnable replay = () -> replayer.read(read, viewOf(read), answer);
    if (fetch(read.topic(), replay)) replay.run();
  }

  @Override
  public void backlog(long moreBytes) {
    replayer.backlog(moreBytes);
  }

  Reader packedReader(LongSupplier budgetBytes) {
    var reader = replayer.packedReader(budgetBytes);
    return new Reader() {
      @Override
      public void read(Read read, Consumer<Answer> answer) {
        Runnable replay = () -> reader.read(read, viewOf(read), answer);
        if (fetch(read.topic(), replay)) replay.run();
      }

      @Override
      public void release(Answer answer) {
        reader.release(answer);
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  @Override
  public Tap tap(Consumer<List<Change>> sink) {
    var queue = newTap.apply(sink);
    return new Tap() {
      @Override
      public Optional<Cursor> watch(Topic topic) {
        return answeringLaneOf(topic) instanceof Indexer lane
            ? lane.watch(topic, queue)
            : Optional.empty();
      }

      @Override
      public void unwatch(Topic topic) {
        if (laneOf(topic) instanceof Indexer lane) lane.unwatch(topic, queue);
      }

      @Override
      public void taken(List<Change> changes) {
        queue.taken(changes);
      }
    };
  }

  /** Null also if the topic's head is on disk and cannot be fetched now. */
  private @Nullable Indexer answeringLaneOf(Topic topic) {
    var lane = laneOf(topic);
    return lane == null || fetcher.refuses(lane.history(), TopicDigest.of(topic)) ? null : lane;
  }

  private Optional<View> viewOf(Read read) {
    return view(answeringLaneOf(read.topic()), read.topic());
  }

  private @Nullable Indexer laneOf(Topic topic) {
    return lanes.get(topic.lane(topology));
  }
}
