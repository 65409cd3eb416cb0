package lantern.storage.index;

import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.batch.TopicDigest;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Topology;
import lantern.base.serve.KnownHead;
import lantern.base.serve.TapQueue;
import lantern.base.serve.TapQueues;
import lantern.base.serve.TopicSource;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Answer;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.base.topic.Topics.Reader;
import lantern.storage.replay.Replayer;
import lantern.storage.replay.View;
import org.jspecify.annotations.Nullable;

/** The heads and events of the lanes that a replica keeps. */
record IndexSource(
    Topology topology,
    Map<LaneId, Indexer> lanes,
    Replayer replayer,
    HeadFetcher fetcher,
    TapQueues taps,
    long keptBytes)
    implements TopicSource {
  static Optional<View> view(@Nullable Indexer lane, Topic topic) {
    return lane == null ? Optional.empty() : lane.history().view(TopicDigest.of(topic));
  }

  @Override
  public boolean takes(Topic topic) {
    return laneOf(topic) != null;
  }

  @Override
  public boolean fetchFor(@Nullable String user, Topic topic, Runnable then) {
    var lane = laneOf(topic);
    return lane == null || !fetcher.start(lane.history(), TopicDigest.of(topic), then);
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return viewOf(topic).map(View::head);
  }

  @Override
  public Epoch quietSince(Topic topic, Cursor head) {
    return laneOf(topic) instanceof Indexer lane
        ? lane.history().quietSince(TopicDigest.of(topic), head.epoch())
        : Epoch.NONE;
  }

  @Override
  public Optional<KnownHead> known(Topic topic) {
    return viewOf(topic).map(view -> new KnownHead(view.head(), view.resetSeq(), view.resetSeq()));
  }

  @Override
  public void read(Read read, Consumer<Page> answer) {
    replayer.read(read, viewOf(read.topic()), answer);
  }

  @Override
  public void holdForReplay(Topic topic) {
    hold(topic.lane(topology));
  }

  @Override
  public void backlog(long moreBytes) {
    replayer.backlog(moreBytes);
  }

  @Override
  public Optional<Cursor> watch(Topic topic, TapQueue tap) {
    return answeringLaneOf(topic) instanceof Indexer lane
        ? lane.watch(topic, tap)
        : Optional.empty();
  }

  @Override
  public void unwatch(Topic topic, TapQueue tap) {
    if (laneOf(topic) instanceof Indexer lane) lane.unwatch(topic, tap);
  }

  Reader packedReader(LongSupplier budgetBytes) {
    var reader = replayer.packedReader(budgetBytes);
    return new Reader() {
      @Override
      public void read(Read read, Consumer<Answer> answer) {
        Runnable replay = () -> reader.read(read, viewOf(read.topic()), answer);
        if (fetch(read.topic(), replay)) replay.run();
      }

      @Override
      public void release(Answer answer) {
        reader.release(answer);
      }

      @Override
      public void holdForReplay(LaneId lane) {
        hold(lane);
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  private void hold(LaneId lane) {
    if (lanes.get(lane) instanceof Indexer kept) kept.history().runs.noteReplay();
  }

  /** Null also if the topic's head is on disk and cannot be fetched now. */
  private @Nullable Indexer answeringLaneOf(Topic topic) {
    var lane = laneOf(topic);
    return lane == null || fetcher.refuses(lane.history(), TopicDigest.of(topic)) ? null : lane;
  }

  private Optional<View> viewOf(Topic topic) {
    return view(answeringLaneOf(topic), topic);
  }

  private @Nullable Indexer laneOf(Topic topic) {
    return lanes.get(topic.lane(topology));
  }
}
