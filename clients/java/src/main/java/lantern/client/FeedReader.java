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
 * Reads a feed's eight parts as one. With no cursor, and after a gap, it reads each from its head,
 * and delivers nothing until all have answered. So a cursor is always whole, and a gap is told
 * once.
 */
final class FeedReader implements TopicSubscription {
  private static final int PARTS = 8;
  private static final String DATA = ",\"data\":";

  /** One subscription to each part. Only the newest round's calls count. */
  private static final class Round {
    final List<TopicSubscription> parts = new CopyOnWriteArrayList<>();
    final Map<Integer, String> heads = new HashMap<>();
    final @Nullable TopicReset gap;

    /** It began at the parts' heads, and the listener has yet to hear where those are. */
    boolean findsPlace;

    Round(boolean findsPlace, @Nullable TopicReset gap) {
      this.findsPlace = findsPlace;
      this.gap = gap;
    }

    List<String> place() {
      return IntStream.range(0, PARTS).mapToObj(heads::get).toList();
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

  private volatile Round round = new Round(false, null);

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
        reader.open(new Round(cursor == null, null));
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
    if (Thread.currentThread() instanceof SocketThread && !started.isDone()) startWithParts(round);
    return new SocketFuture<>(
        started, () -> Thread.currentThread() instanceof SocketThread own ? own : null);
  }

  /** A listener may be about to hold up the parts' socket. Their scouts then find their places. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void startWithParts(Round first) {
    var starts = first.parts.stream().map(TopicSubscription::started);
    for (var start : starts.toList()) {
      start.whenComplete(
          (none, failure) -> {
            if (failure != null) started.completeExceptionally(failure);
            else if (!started.isDone()) takePlaceOf(first);
          });
    }
  }

  private void takePlaceOf(Round first) {
    var places = first.parts.stream().map(TopicSubscription::cursor).toList();
    if (places.size() < PARTS || places.contains(null)) return;
    synchronized (calling) {
      if (!cursors.isEmpty()) return;
      for (int part = 0; part < PARTS; part++) first.heads.putIfAbsent(part, places.get(part));
      cursors = first.place();
    }
    started.complete(null);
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
  private void open(Round next) {
    var earlier = round;
    round = next;
    earlier.parts.forEach(TopicSubscription::close);
    for (int number = 0; number < PARTS && !ended.get(); number++) {
      var cursor = next.findsPlace ? null : cursors.get(number);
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

  /** Tells the listener where the parts stand, or of the gap before that. */
  private void begin(Round found) throws Exception {
    found.findsPlace = false;
    var heads = found.place();
    var gap = found.gap;
    var next = new ArrayList<>(heads);
    if (gap != null && !gap.reason().equals("unknown_cursor")) {
      for (int part = 0; part < PARTS; part++)
        next.set(part, later(heads.get(part), cursors.get(part)));
    }
    String place = String.join(",", next);
    if (gap == null) listener.onStart(place);
    else listener.onReset(new TopicReset(feed, 0, place, gap.reason(), gap.reloadAfter()));
    cursors = next;
    started.complete(null);
    if (!next.equals(heads)) open(new Round(false, null));
  }

  /** A replica that is behind must not lead a part back over events that have been delivered. */
  private static String later(String found, String held) {
    int seqAt = found.indexOf('-') + 1;
    if (!held.startsWith(found.substring(0, seqAt))) return found;
    long heldSeq = Long.parseUnsignedLong(held.substring(seqAt));
    return heldSeq > Long.parseLong(found.substring(seqAt)) ? held : found;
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
      reach(event.cursor(), () -> deliver(number, event));
    }

    @Override
    public void onCaughtUp(String cursor) throws Exception {
      reach(cursor, () -> {});
    }

    @Override
    public void onReset(TopicReset reset) throws Exception {
      reach(reset.cursor(), () -> open(new Round(true, reset)));
    }

    /** Until every part has a place, a frame only moves its own. Scouts may have found them all. */
    private void reach(String cursor, TopicReader.Call oncePlaced) throws Exception {
      ifNewest(
          () -> {
            boolean isPlaced = !own.findsPlace || own.heads.size() == PARTS;
            if (!isPlaced) own.heads.put(number, cursor);
            if (own.findsPlace && own.heads.size() == PARTS) begin(own);
            if (isPlaced && !ended.get()) oncePlaced.run();
          });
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
