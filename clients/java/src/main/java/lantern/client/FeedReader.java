package lantern.client;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a feed's eight parts as one. With no cursor, and after a gap, it first asks each part where
 * it stands, and delivers nothing. So a cursor is always whole, and a gap is told once.
 */
final class FeedReader implements TopicSubscription {
  private static final int PARTS = 8;
  private static final String DATA = ",\"data\":";

  /** One subscription to each part. Only the newest round's calls count. */
  private static final class Round {
    final boolean findsPlace;
    final List<TopicSubscription> parts = new CopyOnWriteArrayList<>();
    final Map<Integer, String> found = new HashMap<>();
    @Nullable TopicReset gap;

    Round(boolean findsPlace) {
      this.findsPlace = findsPlace;
    }
  }

  private final TopicSubscriber subscriber;
  private final String feed;
  private final FeedListener listener;
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final AtomicBoolean ended = new AtomicBoolean();

  /** Held during each call of the listener, since the parts may be on several sockets. */
  private final Object calling = new Object();

  /** Empty until it has its place. */
  private volatile List<String> cursors;

  /** It is then done once that call has returned, and its cursor has moved. */
  private boolean isClosedByListener;

  private volatile Round round = new Round(false);

  private FeedReader(
      TopicSubscriber subscriber, String feed, List<String> cursors, FeedListener listener) {
    this.subscriber = subscriber;
    this.feed = feed;
    this.cursors = cursors;
    this.listener = listener;
  }

  static FeedReader start(
      TopicSubscriber subscriber, String feed, @Nullable String cursor, FeedListener listener) {
    if (!feed.matches("[^/*]+(/[^/*]+)?/\\*"))
      throw new SubscribeException("bad_topic", "a feed is HOME/* or HOME/PROJECT/*");
    var cursors = cursor == null ? List.<String>of() : List.of(cursor.split(",", -1));
    if (cursor != null && cursors.size() != PARTS)
      throw new SubscribeException("bad_cursor", "a feed's cursor is eight, with commas between");
    var reader = new FeedReader(subscriber, feed, cursors, listener);
    try {
      synchronized (reader.calling) {
        reader.open(cursor == null);
        if (reader.isClosedByListener) reader.done.complete(null);
      }
    } catch (SubscribeException refusal) {
      reader.close();
      throw refusal;
    }
    if (cursor != null) reader.started.complete(null);
    return reader;
  }

  @Override
  public String topic() {
    return feed;
  }

  @Override
  public @Nullable String cursor() {
    var now = cursors;
    return now.isEmpty() ? null : String.join(",", now);
  }

  @Override
  public CompletableFuture<Void> started() {
    return new SocketFuture<>(
        started, () -> Thread.currentThread() instanceof SocketThread own ? own : null);
  }

  @Override
  public CompletableFuture<Void> done() {
    // A listener that has closed it would otherwise wait for its own return.
    return Thread.holdsLock(calling) && isClosedByListener
        ? CompletableFuture.allOf()
        : done.copy();
  }

  @Override
  public void close() {
    if (!ended.getAndSet(true)) end(new SubscribeException("closed", feed + " was closed"), false);
  }

  private void fail(SubscribeException error) {
    if (ended.getAndSet(true)) return;
    TopicSubscriber.tell(listener::onError, error);
    end(error, true);
  }

  /** Closing a part waits for its call of the listener, unless a listener is what closes it. */
  private void end(SubscribeException why, boolean isFailure) {
    round.parts.forEach(TopicSubscription::close);
    started.completeExceptionally(why);
    if (isFailure) done.completeExceptionally(why);
    else if (Thread.holdsLock(calling)) isClosedByListener = true;
    else done.complete(null);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void open(boolean findsPlace) {
    var earlier = round;
    var next = new Round(findsPlace);
    round = next;
    earlier.parts.forEach(TopicSubscription::close);
    for (int number = 0; number < PARTS && !ended.get(); number++) {
      var cursor = cursors.isEmpty() ? null : cursors.get(number);
      var part = subscriber.subscribe(feed + "/" + number, cursor, new Part(next, number));
      next.parts.add(part);
      // The subscriber may be closed, and the parts with it.
      part.done().thenRun(() -> closeIfNewest(next));
    }
    if (ended.get()) next.parts.forEach(TopicSubscription::close);
  }

  private void closeIfNewest(Round closed) {
    if (closed.equals(round)) close();
  }

  private void deliver(int part, ReceivedEvent event) throws Exception {
    // No string can hold that text, and the data is the last member.
    String text = event.json();
    int dataAt = text.indexOf(DATA);
    var own = new ServerFrame(dataAt < 0 ? text : text.substring(0, dataAt) + "}");
    var next = new ArrayList<>(cursors);
    next.set(part, event.cursor());
    String topic = own.text("topic");
    long seq = own.number("seq");
    String cursor = String.join(",", next);
    if (dataAt < 0) {
      listener.onReset(new TopicReset(topic, seq, cursor, "requested", Duration.ZERO));
    } else {
      String json = text.substring(dataAt + DATA.length(), text.length() - 1);
      listener.onEvent(new FeedEvent(topic, seq, cursor, Instant.parse(own.text("time")), json));
    }
    cursors = next;
  }

  private void notePlace(int part, String cursor, @Nullable TopicReset reset) throws Exception {
    if (round.found.putIfAbsent(part, cursor) != null) return;
    if (reset != null) round.gap = reset;
    if (round.found.size() < PARTS) return;
    var next = IntStream.range(0, PARTS).mapToObj(round.found::get).toList();
    String place = String.join(",", next);
    var gap = round.gap;
    if (gap != null)
      listener.onReset(new TopicReset(feed, 0, place, gap.reason(), gap.reloadAfter()));
    else if (cursors.isEmpty()) listener.onStart(place);
    cursors = next;
    started.complete(null);
    open(false);
  }

  /** What it throws ends its part, and so the feed. */
  private final class Part implements TopicListener {
    private final Round own;
    private final int number;

    Part(Round own, int number) {
      this.own = own;
      this.number = number;
    }

    @Override
    public void onEvent(ReceivedEvent event) throws Exception {
      if (own.findsPlace) onCaughtUp(event.cursor());
      else ifNewest(() -> deliver(number, event));
    }

    @Override
    public void onCaughtUp(String cursor) throws Exception {
      if (own.findsPlace)
        ifNewest(() -> notePlace(number, cursors.isEmpty() ? cursor : cursors.get(number), null));
    }

    @Override
    public void onReset(TopicReset reset) throws Exception {
      ifNewest(own.findsPlace ? () -> notePlace(number, reset.cursor(), reset) : () -> open(true));
    }

    @Override
    public void onError(SubscribeException error) {
      if (own.equals(round)) fail(error);
    }

    private void ifNewest(TopicReader.Call call) throws Exception {
      synchronized (calling) {
        try {
          if (own.equals(round) && !ended.get()) call.run();
        } catch (SubscribeException refusal) {
          // It may be of the next round, which has already closed this part.
          fail(refusal);
        } finally {
          if (isClosedByListener) done.complete(null);
        }
      }
    }
  }
}
