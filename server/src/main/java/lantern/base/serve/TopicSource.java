package lantern.base.serve;

import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import org.jspecify.annotations.Nullable;

/** Where the heads and events of some lanes come from. Safe on any thread. */
public interface TopicSource {
  int PAGE_MAX_EVENTS = 1000;
  int PAGE_MAX_BYTES = 512 << 10;

  /**
   * A replica can only guess at what a page unpacks to. Events that were cut off would have to be
   * read again, so a page may run over, up to this.
   */
  static int mostBytes(Read read) {
    return Math.max(read.maxBytes(), Math.min(3 * read.maxBytes(), PAGE_MAX_BYTES));
  }

  /** The answer for a topic never changes while the process runs. */
  boolean takes(Topic topic);

  /** See {@link Topics#fetchFor}. */
  boolean fetchFor(@Nullable String user, Topic topic, Runnable then);

  /** See {@link Topics#fetch}. */
  default boolean fetch(Topic topic, Runnable then) {
    return fetchFor(null, topic, then);
  }

  /** See {@link Topics#head}. */
  Optional<Cursor> head(Topic topic);

  /** See {@link Topics#quietSince}. */
  Epoch quietSince(Topic topic, Cursor head);

  /** What reads are judged by. It may outlast {@link #head}, for those who already watch. */
  Optional<KnownHead> known(Topic topic);

  /** As {@link Topics#read}, for a topic that has been fetched. */
  void read(Read read, Consumer<Page> answer);

  /** See {@link Topics#holdForReplay}. */
  void holdForReplay(Topic topic);

  /** See {@link Topics#backlog}. */
  void backlog(long moreBytes);

  /** The most to keep of its pages, for crowds that may yet want them. */
  long keptBytes();

  /** The queues that it fills and flushes. */
  TapQueues taps();

  /** See {@link Topics.Tap#watch}. */
  Optional<Cursor> watch(Topic topic, TapQueue tap);

  void unwatch(Topic topic, TapQueue tap);
}
