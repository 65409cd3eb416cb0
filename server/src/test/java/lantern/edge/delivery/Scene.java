package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import lantern.base.topic.Cursor;
import lantern.base.topic.Freshness.Standing;
import lantern.base.topic.Topic;

/** A delivery core in simulated time, with readers that note what they are sent. */
final class Scene {
  private static final int FRAMES_PER_WRITE = 10;

  final StoredTopics topics = new StoredTopics(() -> this.nowNanos);
  final Delivery delivery;

  /** How far the replica is behind every home. Null for never heard. */
  Long lagMillis = 50L;

  boolean cutOff;
  boolean isBehindAProxy;

  /** Near the point where nanoseconds wrap round, as they may. */
  private long nowNanos = Long.MAX_VALUE - MILLISECONDS.toNanos(1500);

  private boolean woken;

  /** Bytes of events that all readers have been sent. */
  long sentBytes;

  final Uplink uplink = new Uplink(() -> this.leftBytes.getAsLong(), nowNanos);

  /** What has left the host since the last call. By default, a very thin network's tick. */
  LongSupplier leftBytes = () -> 20_000;

  /** What the connection of any reader who has not vanished says of the network. */
  Supplier<Acks> readersAcks = () -> new Acks(1, 1, 0, 0, 0, 0, 0);

  Scene() {
    this(1 << 20);
  }

  Scene(long tailsBytes) {
    delivery =
        new Delivery(
            topics, _ -> standing(), tailsBytes, 7 * tailsBytes, () -> woken = true, nowNanos);
    delivery.share(uplink);
  }

  /** Every reader's packets wait in a queue, which drops a fifth of them. */
  void fillNetwork() {
    readersAcks = () -> new Acks(1, 0, 1, 10, 2, 8000, 0);
  }

  long nowNanos() {
    return nowNanos;
  }

  static Topic topic(String name) {
    return Topic.parse("lisbon/" + name).orElseThrow();
  }

  static List<String> numbers(int first, int last) {
    return IntStream.rangeClosed(first, last).mapToObj(Integer::toString).toList();
  }

  Start after(Topic topic, long seq) {
    return new Start.After(new Cursor(topics.headOf(topic).epoch(), seq));
  }

  Reader reader() {
    return new Reader();
  }

  /** A reader from the latest event on, whose opening frames have been taken. */
  Reader following(Topic topic) {
    var reader = reader();
    reader.session.subscribe(topic, new Start.Latest());
    reader.take();
    return reader;
  }

  /** Works only when asked to, so a missing wake-up shows. */
  void settle() {
    while (woken) step();
  }

  void step() {
    woken = false;
    if (delivery.work(nowNanos)) woken = true;
  }

  /** As on a thread that is far behind. */
  void stepAfterATick() {
    nowNanos += Delivery.TICK.toNanos();
    step();
  }

  void pass(long millis) {
    for (long passed = 0; passed < millis; passed += Delivery.TICK.toMillis()) {
      settle();
      nowNanos += Delivery.TICK.toNanos();
      woken = true;
    }
    settle();
  }

  /** As a thread does that naps for 2 ms at a time. */
  void passInNaps(long millis) {
    for (long passed = 0; passed < millis; passed += 2) {
      leap(2);
      woken = true;
    }
    settle();
  }

  void leap(long millis) {
    settle();
    nowNanos += MILLISECONDS.toNanos(millis);
  }

  private Standing standing() {
    if (lagMillis == null) return new Standing(OptionalLong.empty(), cutOff);
    return new Standing(OptionalLong.of(nowNanos - MILLISECONDS.toNanos(lagMillis)), cutOff);
  }

  final class Reader implements Outlet {
    final Session session = delivery.open(this, nowNanos);
    final List<Frame> frames = new ArrayList<>();
    int writes;
    boolean stallsOnEvents;
    boolean deflatesToAHundredth;
    boolean stallsOnValues;
    private int unflushed;
    private boolean stalled;
    private boolean hasVanished;

    /** Its next write blocks. */
    void stall() {
      stalled = true;
    }

    /** Nothing that it is sent leaves the host, and its socket stays open. */
    void vanish() {
      stalled = true;
      hasVanished = true;
    }

    void resume() {
      stalled = false;
      session.resume();
    }

    /** What it has been sent since the last call, in short. */
    List<String> take() {
      settle();
      var taken = frames.stream().map(Scene::describe).toList();
      frames.clear();
      return taken;
    }

    @Override
    public boolean hasRoom() {
      return unflushed < FRAMES_PER_WRITE;
    }

    @Override
    public Supplier<Acks> witness() {
      if (isBehindAProxy) return () -> Acks.NONE;
      return () -> hasVanished ? Acks.SILENT : readersAcks.get();
    }

    @Override
    public boolean isEmpty() {
      return unflushed == 0;
    }

    @Override
    public void send(Frame frame) {
      frames.add(frame);
      stalled |= stallsOnEvents && frame instanceof Frame.Published;
      stalled |= stallsOnValues && frame instanceof Frame.Value;
      int bytes = frame instanceof Frame.Published event ? event.data().length : 0;
      if (deflatesToAHundredth && bytes > 0) {
        bytes /= 100;
        delivery.noteShrunk(bytes);
      }
      if (!hasVanished) sentBytes += bytes;
      unflushed++;
    }

    @Override
    public boolean flush() {
      if (unflushed == 0) return true;
      writes++;
      unflushed = 0;
      return !stalled;
    }
  }

  private static String describe(Frame frame) {
    return switch (frame) {
      case Frame.Published published -> Long.toString(published.seq());
      case Frame.Subscribed subscribed ->
          "subscribed " + subscribed.at().seq() + " of " + subscribed.head();
      case Frame.Reset reset -> reset.reason() + " " + reset.at().seq();
      case Frame.Watching watching -> "watching " + watching.head().seq();
      case Frame.Value value -> "value " + value.at().seq();
      case Frame.Delta delta -> "delta " + delta.baseSeq() + " to " + delta.at().seq();
      case Frame.NoValue none -> "none " + none.reason() + " " + none.at().seq();
      case Frame.Unsubscribed _ -> "unsubscribed";
      case Frame.Status status -> status.state().toString();
      case Frame.Failure failure -> failure.code().toString();
      case Frame.Authed _ -> "authed";
      case Frame.NewSeal(var seal) -> "seal " + seal.entries().getFirst().position();
      case Frame.Ping _ -> "ping";
    };
  }
}
