package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.WeakHashMap;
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

  /** Near the point where nanoseconds wrap round, as they may. */
  private long nowNanos = Long.MAX_VALUE - MILLISECONDS.toNanos(1500);

  private boolean woken;

  /** Bytes of events that all readers have been sent, and that sockets with room have taken. */
  long sentBytes;

  private long takenBytes;
  private final Set<Reader> readers = Collections.newSetFromMap(new WeakHashMap<>());

  Scene() {
    this(1 << 20);
  }

  Scene(long tailsBytes) {
    delivery =
        new Delivery(
            topics, _ -> standing(), tailsBytes, 7 * tailsBytes, () -> woken = true, nowNanos);
    useNetwork(this::traffic);
  }

  long nowNanos() {
    return nowNanos;
  }

  /** Call it before any reader opens. */
  void useNetwork(Supplier<SentTraffic> network) {
    delivery.share(new Uplink(network, nowNanos));
  }

  /** An endless network, or a very thin one while some reader is losing packets. */
  private SentTraffic traffic() {
    long bytes = takenBytes;
    takenBytes = 0;
    boolean isFull = readers.stream().anyMatch(it -> it.isLosingPackets);
    return isFull
        ? new SentTraffic(50_000 + bytes, 100, 20)
        : new SentTraffic(bytes, bytes / 1000, 0);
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
    var reader = new Reader();
    readers.add(reader);
    return reader;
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
    boolean isLosingPackets;
    boolean stallsOnEvents;
    boolean deflatesToAHundredth;
    boolean stallsOnValues;
    private long unreadBytes;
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
      takenBytes += unreadBytes;
      unreadBytes = 0;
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
      if (stalled) unreadBytes += bytes;
      else takenBytes += bytes;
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
