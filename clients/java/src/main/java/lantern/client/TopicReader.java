package lantern.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One topic's cursor and listener. It outlives sockets, and its socket's thread feeds it. */
abstract sealed class TopicReader implements TopicSubscription permits EventReader, ValueReader {
  interface Call {
    void run() throws Exception;
  }

  private static final Executor IN_A_SECOND =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread);

  /** The thread of its socket, once it has one. */
  volatile @Nullable SocketThread feeder;

  /** Has another socket find its place. The subscriber sets it. */
  volatile Runnable scouting = () -> {};

  private final AtomicBoolean hasScout = new AtomicBoolean();

  /** Whether its thread is still in the listener that last asked for {@link #started}. */
  private volatile BooleanSupplier isHeldUp = () -> false;

  private final String topic;
  private final Consumer<SubscribeException> onError;
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final AtomicBoolean ended = new AtomicBoolean();

  /** Held during each call of the listener. */
  private final Object calling = new Object();

  private final AtomicReference<@Nullable String> cursor;

  /** It is then done once that call has returned, and its cursor has moved. */
  private boolean isClosedByListener;

  /** Refusals since the last answer. */
  int failures;

  long askAtMillis = Long.MIN_VALUE;

  TopicReader(String topic, @Nullable String cursor, Consumer<SubscribeException> onError) {
    this.topic = topic;
    this.cursor = new AtomicReference<>(cursor);
    this.onError = onError;
  }

  /** The members of its request, beside the topic and the cursor. */
  abstract Map<String, Object> options();

  /** Throws {@code protocol}, and delivers nothing, if the frame would break the order. */
  abstract void receive(ServerFrame frame);

  Map<String, Object> ask() {
    var request = new LinkedHashMap<>(options());
    request.put("topic", topic);
    var place = cursor();
    if (place != null) request.put("cursor", place);
    return request;
  }

  @Override
  public String topic() {
    return topic;
  }

  @Override
  public @Nullable String cursor() {
    return cursor.get();
  }

  @Override
  public CompletableFuture<Void> started() {
    var own = feeder;
    if (own != null && own.equals(Thread.currentThread()) && !started.isDone()) {
      isHeldUp = own.isHeldHere();
      IN_A_SECOND.execute(this::sendScout);
    }
    return new SocketFuture<>(started, () -> feeder);
  }

  /** A listener may be waiting for a future that depends on this one, and so for its own thread. */
  private void sendScout() {
    if (isHeldUp.getAsBoolean() && !started.isDone() && !hasScout.getAndSet(true)) scouting.run();
  }

  /** A reader that starts where this one would, and delivers nothing. */
  EventReader newScout() {
    return EventReader.scout(topic, 0);
  }

  /** Its own socket goes on from the scout's place, and meets any refusal for itself. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void startWith(TopicReader scout) {
    started.whenComplete((none, failure) -> scout.close());
    scout.started.whenComplete(
        (none, failure) -> {
          var place = scout.cursor();
          hasScout.set(false);
          // Once its thread has gone on, that has asked for a place, which may be another.
          if (!isHeldUp.getAsBoolean()) scout.close();
          else if (failure != null) started.completeExceptionally(failure);
          else if (place != null) startAt(place);
        });
  }

  void startAt(String place) {
    started.complete(null);
  }

  /** Returns the cursor, which is the first place that any socket has found. */
  String cursorOr(String place) {
    return Objects.requireNonNullElse(cursor.compareAndExchange(null, place), place);
  }

  @Override
  public CompletableFuture<Void> done() {
    // A listener that has closed it would otherwise wait for its own return.
    boolean isOwnClose = Thread.holdsLock(calling) && isClosedByListener;
    return isOwnClose ? CompletableFuture.allOf() : done.copy();
  }

  @Override
  public void close() {
    boolean wasOpen = !ended.getAndSet(true);
    // Listeners on two sockets that close each other must not wait for each other.
    synchronized (Thread.currentThread() instanceof SocketThread ? this : calling) {
      if (!wasOpen) return;
    }
    if (Thread.holdsLock(calling)) isClosedByListener = true;
    else announceClose();
  }

  private void announceClose() {
    started.completeExceptionally(new SubscribeException("closed", topic + " was closed"));
    done.complete(null);
  }

  boolean hasEnded() {
    return ended.get();
  }

  void answered() {
    failures = 0;
    started.complete(null);
  }

  /** Calls the listener, and then moves the cursor. */
  void deliver(String newCursor, Call call) {
    try {
      synchronized (calling) {
        if (ended.get()) return;
        call.run();
        cursor.set(newCursor);
      }
    } catch (SubscribeException e) {
      fail(e);
    } catch (Throwable e) {
      var error = new SubscribeException("listener_failed", topic + " at " + newCursor + ": " + e);
      error.initCause(e);
      fail(error);
    }
    if (isClosedByListener) announceClose();
  }

  void fail(SubscribeException error) {
    if (ended.getAndSet(true)) return;
    TopicSubscriber.tell(onError, error);
    started.completeExceptionally(error);
    done.completeExceptionally(error);
  }

  SubscribeException distrust(String what) {
    var message = topic + ": the replica " + what + " when the cursor was " + cursor();
    return new SubscribeException("protocol", message);
  }
}
