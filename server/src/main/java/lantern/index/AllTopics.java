package lantern.index;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.batch.TopicDigest;
import lantern.cluster.LaneId;
import lantern.cluster.Topology;
import lantern.replay.Replayer;
import lantern.replay.View;
import lantern.topic.Cursor;
import lantern.topic.TapQueue;
import lantern.topic.Topic;
import lantern.topic.Topics;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Topics} that a replica's lanes add up to.
 *
 * @param readers fetch the heads of idle topics from the disk
 */
record AllTopics(
    Topology topology,
    Map<LaneId, Indexer> lanes,
    Replayer replayer,
    List<? extends Executor> readers,
    Function<Consumer<List<Change>>, TapQueue> newTap)
    implements Topics {
  static Optional<View> view(@Nullable Indexer lane, Topic topic) {
    return lane == null ? Optional.empty() : lane.history().view(TopicDigest.of(topic));
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return view(laneOf(topic), topic).map(View::head);
  }

  @Override
  public boolean fetch(Topic topic, Runnable then) {
    var lane = laneOf(topic);
    if (lane == null) return true;
    var history = lane.history();
    var digest = TopicDigest.of(topic);
    if (history.isFetched(digest)) return true;
    readers
        .get(Math.floorMod(topic.hashCode(), readers.size()))
        .execute(
            () -> {
              history.fetch(digest);
              then.run();
            });
    return false;
  }

  @Override
  public void read(Read read, Consumer<Page> answer) {
    Runnable replay = () -> replayer.read(read, answer);
    if (fetch(read.topic(), replay)) replay.run();
  }

  @Override
  public Tap tap(Consumer<List<Change>> sink) {
    var queue = newTap.apply(sink);
    return new Tap() {
      @Override
      public Optional<Cursor> watch(Topic topic) {
        return laneOf(topic) instanceof Indexer lane ? lane.watch(topic, queue) : Optional.empty();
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

  private @Nullable Indexer laneOf(Topic topic) {
    return lanes.get(topic.lane(topology));
  }
}
