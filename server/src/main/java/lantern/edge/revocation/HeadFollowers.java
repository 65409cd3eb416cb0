package lantern.edge.revocation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Change;
import org.jspecify.annotations.Nullable;

/** Follows topics for the server itself: it fetches each head, and passes on every change. */
final class HeadFollowers {
  /** Is told the first head, and each later one. */
  interface Sink {
    /**
     * @param event null unless it is the only one since the head before
     */
    void moved(long head, byte @Nullable [] event);
  }

  /** How far a {@link Followed} has got. */
  enum Stage {
    FETCHING,
    /** The process cannot answer for the topic. It is asked again at each {@link #retry}. */
    REFUSED,
    OPEN,
    CLOSED
  }

  /** A topic has at most one of these that is not closed. */
  final class Followed {
    private final Topic topic;
    private final Sink sink;
    private Stage stage = Stage.FETCHING;
    private @Nullable Cursor head;

    private Followed(Topic topic, Sink sink) {
      this.topic = topic;
      this.sink = sink;
    }

    Stage stage() {
      return stage;
    }

    Epoch epoch() {
      return head == null ? Epoch.NONE : head.epoch();
    }

    /** The sink may be called before this returns. */
    void open() {
      if (stage == Stage.CLOSED || !topics.fetch(topic, () -> post(this::open))) return;
      Cursor first = tap.watch(topic).orElse(null);
      if (first == null) {
        stage = Stage.REFUSED;
        refused.add(this);
      } else {
        stage = Stage.OPEN;
        open.put(topic, this);
        move(first, null);
      }
    }

    void close() {
      if (open.remove(topic, this)) tap.unwatch(topic);
      stage = Stage.CLOSED;
    }

    private void move(Cursor to, byte @Nullable [] event) {
      boolean isSameEpoch = head != null && head.epoch().equals(to.epoch());
      long step = head != null && isSameEpoch ? to.seq() - head.seq() : Long.MAX_VALUE;
      if (step <= 0) return;
      head = to;
      sink.moved(to.seq(), step == 1 ? event : null);
    }
  }

  private final Topics topics;
  private final Topics.Tap tap;
  private final Runnable wake;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final Map<Topic, Followed> open = new HashMap<>();
  private List<Followed> refused = new ArrayList<>();

  HeadFollowers(Topics topics, Runnable wake) {
    this.topics = topics;
    this.wake = wake;
    this.tap = topics.tap(changes -> post(() -> take(changes)));
  }

  /** It does nothing until it is opened. */
  Followed of(Topic topic, Sink sink) {
    return new Followed(topic, sink);
  }

  /** Calls the sinks with what other threads have brought. */
  void takeNews() {
    for (Runnable step; (step = inbox.poll()) != null; ) step.run();
  }

  void retry() {
    var again = refused;
    refused = new ArrayList<>();
    again.forEach(Followed::open);
  }

  /** Has {@link #takeNews} run it. Safe on any thread. */
  void post(Runnable step) {
    inbox.add(step);
    wake.run();
  }

  private void take(List<Change> changes) {
    for (Change change : changes) {
      switch (change) {
        case Change.Published(var epoch, var event) ->
            move(event.topic(), new Cursor(epoch, event.seq()), event.data());
        case Change.Jumped(Topic topic, Cursor head) -> move(topic, head, null);
      }
    }
    tap.taken(changes);
  }

  private void move(Topic topic, Cursor to, byte @Nullable [] event) {
    if (open.get(topic) instanceof Followed followed) followed.move(to, event);
  }
}
