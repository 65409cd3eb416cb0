package lantern.edge.port.rehearsal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.serve.KnownHead;
import lantern.base.serve.TapQueue;
import lantern.base.serve.TapQueues;
import lantern.base.serve.TopicSource;
import lantern.base.serve.Watchers;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import org.jspecify.annotations.Nullable;

/** Stands in for a home and its log. It keeps only heads, since every event has the same data. */
final class StagedTopics implements TopicSource, PublishService {
  static final String DATA =
      "{\"card\":7,\"at\":[1.5,-2],\"done\":true,\"by\":null,\"text\":\"%s\\n\"}"
          .formatted("word ".repeat(60));

  private static final byte[] DATA_BYTES = DATA.getBytes(US_ASCII);
  private static final int TAP_MAX_BYTES = 1 << 20;

  private final Epoch epoch = Epoch.dated(System.currentTimeMillis(), 0);
  private final TapQueues taps = new TapQueues(TAP_MAX_BYTES);
  private final Map<Topic, Long> heads = new HashMap<>();
  private final Map<Topic, Watchers> watchers = new HashMap<>();

  synchronized Cursor latest(Topic topic) {
    return new Cursor(epoch, heads.getOrDefault(topic, 0L));
  }

  @Override
  public synchronized void publish(
      List<Draft> drafts, long askedAtNanos, Consumer<List<Outcome>> answer) {
    var outcomes = new ArrayList<Outcome>();
    for (Draft draft : drafts) {
      long seq = heads.merge(draft.topic(), 1L, Long::sum);
      watchersOf(draft.topic()).publish(epoch, new TopicEvent(draft.topic(), seq, DATA_BYTES));
      outcomes.add(new Outcome.Stored(new Cursor(epoch, seq), false));
    }
    taps.flush();
    answer.accept(outcomes);
  }

  @Override
  public void read(Read read, Consumer<Page> answer) {
    Cursor head = latest(read.topic());
    long lastSeq = Math.min(head.seq(), read.after().seq() + read.maxEvents());
    var events = new ArrayList<TopicEvent>();
    for (long seq = read.after().seq() + 1; seq <= lastSeq; seq++)
      events.add(new TopicEvent(read.topic(), seq, DATA_BYTES));
    answer.accept(new Page.Events(events, head));
  }

  @Override
  public boolean takes(Topic topic) {
    return true;
  }

  @Override
  public boolean fetchFor(@Nullable String user, Topic topic, Runnable then) {
    return true;
  }

  @Override
  public Optional<Cursor> head(Topic topic) {
    return Optional.of(latest(topic));
  }

  @Override
  public Epoch quietSince(Topic topic, Cursor head) {
    return Epoch.NONE;
  }

  @Override
  public Optional<KnownHead> known(Topic topic) {
    return Optional.of(new KnownHead(latest(topic), 0, 0));
  }

  @Override
  public void backlog(long moreBytes) {}

  @Override
  public long keptBytes() {
    return 0;
  }

  @Override
  public TapQueues taps() {
    return taps;
  }

  @Override
  public synchronized Optional<Cursor> watch(Topic topic, TapQueue tap) {
    watchers.put(topic, watchersOf(topic).with(tap));
    return head(topic);
  }

  @Override
  public synchronized void unwatch(Topic topic, TapQueue tap) {
    watchers.put(topic, watchersOf(topic).without(tap));
  }

  private Watchers watchersOf(Topic topic) {
    return watchers.computeIfAbsent(topic, Watchers::none);
  }
}
