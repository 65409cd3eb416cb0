package lantern.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One topic's cursor and listener. It outlives sockets, and its socket's thread feeds it. */
abstract sealed class TopicReader implements TopicSubscription permits EventReader, ValueReader {
  interface Call {
    void run() throws Exception;
  }

  /** The thread of its socket, once it has one. */
  volatile @Nullable Thread feeder;

  private final String topic;
  private final Consumer<SubscribeException> onError;
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final AtomicBoolean ended = new AtomicBoolean();

  /** Held during each call of the listener. */
  private final Object calling = new Object();

  private volatile @Nullable String cursor;

  /** It is then done once that call has returned, and its cursor has moved. */
  private boolean isClosedByListener;

  /** Refusals since the last answer. */
  int failures;

  long askAtMillis = Long.MIN_VALUE;

  TopicReader(String topic, @Nullable String cursor, Consumer<SubscribeException> onError) {
    this.topic = topic;
    this.cursor = cursor;
    this.onError = onError;
  }

  /** The members of its request, beside the topic and the cursor. */
  abstract Map<String, Object> options();

  /** Throws {@code protocol}, and delivers nothing, if the frame would break the order. */
  abstract void receive(ServerFrame frame);

  Map<String, Object> ask() {
    var request = new LinkedHashMap<>(options());
    request.put("topic", topic);
    var place = cursor;
    if (place != null) request.put("cursor", place);
    return request;
  }

  @Override
  public String topic() {
    return topic;
  }

  @Override
  public @Nullable String cursor() {
    return cursor;
  }

  @Override
  public CompletableFuture<Void> started() {
    return new SocketFuture<>(started, () -> feeder);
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
        cursor = newCursor;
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
    var message = topic + ": the replica " + what + " when the cursor was " + cursor;
    return new SubscribeException("protocol", message);
  }
}
