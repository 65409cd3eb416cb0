package lantern.edge.delivery;

import java.util.ArrayDeque;
import java.util.stream.Stream;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** What a client has asked for and its session has yet to take up, in order. */
final class ClientRequests {
  sealed interface Request {}

  record Subscribe(Topic topic, Start start, long arrivedNanos) implements Request {}

  record Unsubscribe(Topic topic) implements Request {}

  record Say(Frame frame) implements Request {}

  /** Absent while empty, as it is on nearly every connection. */
  private @Nullable ArrayDeque<Request> queue;

  /**
   * Those that wait for a verdict, and let other topics' requests pass. Also absent while empty.
   */
  private @Nullable ArrayDeque<Subscribe> aside;

  private boolean awaitsHead;

  private final Session session;

  ClientRequests(Session session) {
    this.session = session;
  }

  void addLast(Request request) {
    session.noteErrand();
    queue().addLast(request);
  }

  void addFirst(Request request) {
    session.noteErrand();
    queue().addFirst(request);
  }

  @Nullable Request first() {
    return queue == null ? null : queue.getFirst();
  }

  void removeFirst() {
    queue().removeFirst();
    if (queue().isEmpty()) queue = null;
  }

  void setFirstAside() {
    if (aside == null) aside = new ArrayDeque<>(4);
    aside.addLast((Subscribe) queue().getFirst());
    removeFirst();
  }

  boolean hasSetAside(Topic topic) {
    return aside != null && aside.stream().anyMatch(it -> it.topic.equals(topic));
  }

  /** Puts all that were set aside first again. */
  void takeBack() {
    if (aside != null) aside.reversed().forEach(this::addFirst);
    aside = null;
  }

  int sizeWithThoseAside() {
    return size() + (aside == null ? 0 : aside.size());
  }

  void clear() {
    queue = null;
    aside = null;
  }

  int size() {
    return queue == null ? 0 : queue.size();
  }

  /**
   * Whether that topic's head is still being fetched. If so, {@code then} runs when it has been.
   */
  boolean awaitsHead(@Nullable String user, Topic topic, TopicFeeds feeds, Runnable then) {
    if (awaitsHead) return true;
    Runnable fetched =
        () -> {
          awaitsHead = false;
          then.run();
        };
    awaitsHead = !feeds.fetch(user, topic, fetched);
    return awaitsHead;
  }

  Stream<Subscribe> subscribes() {
    if (queue == null) return Stream.empty();
    return queue.stream().filter(Subscribe.class::isInstance).map(Subscribe.class::cast);
  }

  private ArrayDeque<Request> queue() {
    if (queue == null) queue = new ArrayDeque<>(4);
    return queue;
  }
}
