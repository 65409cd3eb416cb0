package lantern.client;

import java.io.IOException;
import java.net.http.HttpClient;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Publishes in batches, in each topic's order, and retries without storing anything twice. Homes
 * never share a request, so one that is far away or down delays no other. Share one between
 * threads.
 *
 * {@snippet :
 * try (var publisher = Publisher.to("https://lisbon.example.com").token(() -> jwt).build()) {
 *   Receipt receipt = publisher.publish("lisbon/acme/roadmap", "{\"card\":7}").join();
 * }
 * }
 */
public final class Publisher implements AutoCloseable {
  private static final int REQUESTS_PER_HOME = 4;
  private static final ThreadFactory DAEMONS =
      Thread.ofPlatform().daemon().name("lantern-publisher").factory();

  private final Sender sender;
  private final @Nullable HttpClient ownHttp;
  private final Duration patience;
  private final long timeoutMillis;
  private final long maxPendingBytes;
  private final SecureRandom random = new SecureRandom();
  private final ExecutorService callbacks = Executors.newVirtualThreadPerTaskExecutor();

  /** These two have platform threads, since callbacks may keep every carrier of virtual ones. */
  private final ExecutorService senders = Executors.newCachedThreadPool(DAEMONS);

  private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, DAEMONS);

  /** A callback that closes the publisher must not wait for its own thread to end. */
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<Boolean> inCallback = ThreadLocal.withInitial(() -> false);

  /** Guards the fields below it, and each {@link Home}. */
  private final Object lock = new Object();

  private final Map<String, Home> homes = new HashMap<>();
  private long pendingBytes;
  private boolean closed;
  private final CompletableFuture<Void> drained = new CompletableFuture<>();

  private Publisher(Builder builder) {
    var http = builder.http != null ? builder.http : Endpoints.defaultHttp();
    this.ownHttp = builder.http == null ? http : null;
    var token = builder.token == null ? null : new TokenSource(builder.token, builder.patience);
    this.patience = builder.patience;
    this.sender = new Sender(http, builder.endpoints, token);
    this.timeoutMillis = builder.timeout.toMillis();
    this.maxPendingBytes = builder.maxPendingBytes;
    timer.setKeepAliveTime(1, TimeUnit.MINUTES); // One that is never closed leaves no thread.
    timer.allowCoreThreadTimeOut(true);
  }

  /** Replicas or their load balancers, in any region. All count as equal. */
  public static Builder to(String... addresses) {
    return new Builder(Endpoints.of(addresses));
  }

  /** As {@link #publish(Event)}, with {@code json} the text of one JSON value. */
  public CompletableFuture<Receipt> publish(String topic, String json) {
    return publish(Event.of(topic, json));
  }

  /**
   * Never blocks. The future completes once the event is durable, or fails with a {@link
   * PublishException}. Cancelling it does not withdraw the event.
   *
   * <p>An event that cannot even be queued throws at once, so that a loop stops before the next.
   *
   * @throws PublishException {@code queue_full}, {@code too_large} or {@code closed}
   * @throws IllegalArgumentException if the data is not one JSON value
   */
  public CompletableFuture<Receipt> publish(Event event) {
    return enqueue(
        event.topic(), event.json(), event.key(), event.seq(), event.writer(), event.keep());
  }

  /** Tells a topic's viewers to reload. The reset takes the topic's next number. */
  public CompletableFuture<Receipt> reset(String topic) {
    return reset(topic, null, null);
  }

  /** As {@link #reset(String)}, with an event's options. Any {@code seq} above the last will do. */
  public CompletableFuture<Receipt> reset(String topic, @Nullable String key, @Nullable Long seq) {
    return reset(topic, key, seq, null);
  }

  /** The same, but this writer takes the topic from its owner. {@code "*"} leaves it with none. */
  public CompletableFuture<Receipt> reset(
      String topic, @Nullable String key, @Nullable Long seq, @Nullable String writer) {
    return enqueue(topic, null, key, seq, writer, null);
  }

  /** The regions that a topic may start with. It blocks, and tries each replica once. */
  public List<String> homes() throws IOException, InterruptedException {
    return sender.homes();
  }

  /**
   * Voids the tokens that a user has been issued so far. It blocks until every home has stored
   * that, for as long as an event is retried.
   *
   * @throws PublishException if some home may lack it; calling again is safe
   */
  public void revokeUser(String subject) throws InterruptedException {
    carryOut(RepeatableCall.revocation(Map.of("sub", subject)));
  }

  /** The same for the tokens that were issued before that time, or within its second. */
  public void revokeUser(String subject, Instant before) throws InterruptedException {
    long roundedUp = before.getEpochSecond() + Integer.signum(before.getNano());
    carryOut(RepeatableCall.revocation(Map.of("sub", subject, "before", roundedUp)));
  }

  /** As {@link #revokeUser(String)}, for the one token with this {@code jti}. */
  public void revokeToken(String id) throws InterruptedException {
    carryOut(RepeatableCall.revocation(Map.of("jti", id)));
  }

  private void carryOut(RepeatableCall call) throws InterruptedException {
    synchronized (lock) {
      if (closed) throw refusal("closed", "this publisher has been closed");
    }
    sender.carryOut(call, timeoutMillis);
  }

  private CompletableFuture<Receipt> enqueue(
      String topic,
      @Nullable String json,
      @Nullable String key,
      @Nullable Long seq,
      @Nullable String writer,
      @Nullable Duration keep) {
    if (key == null) key = drawKey();
    var pending =
        new Pending(
            Wire.encode(topic, json, key, seq, writer, keep),
            seq,
            json == null,
            Moment.now().plus(timeoutMillis));
    if (pending.json.length > PendingEvents.BATCH_MAX_BYTES) {
      throw refusal("too_large", topic + ": data is over 256 KiB");
    }
    var homeName = Endpoints.homeOf(topic);
    synchronized (lock) {
      if (closed) throw refusal("closed", "this publisher has been closed");
      if (pendingBytes + pending.costBytes() > maxPendingBytes) {
        throw refusal("queue_full", "too much is unacknowledged: wait for earlier events");
      }
      pendingBytes += pending.costBytes();
      var home = homes.computeIfAbsent(homeName, Home::new);
      home.backlog.add(topic, pending);
      home.wake();
    }
    return pending.future;
  }

  /**
   * A process may be copied with its memory at any moment, so no part of a key is drawn ahead. The
   * time tells apart copies of a machine whose random source has not yet noticed the copying.
   */
  private String drawKey() {
    var bytes = new byte[9];
    random.nextBytes(bytes);
    long time = System.currentTimeMillis() * 1_000 + Math.floorMod(System.nanoTime(), 1_000);
    return Base64.getEncoder().encodeToString(bytes) + Long.toString(time, 36);
  }

  /**
   * Refuses new events, and waits until each earlier one has been acknowledged or has failed. Their
   * callbacks then get up to 10 s.
   */
  @Override
  public void close() {
    synchronized (lock) {
      closed = true;
      if (homes.isEmpty()) drained.complete(null);
    }
    drained.join();
    senders.shutdown();
    timer.shutdownNow();
    callbacks.shutdown();
    try {
      if (!inCallback.get()) callbacks.awaitTermination(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (ownHttp != null) ownHttp.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void later(long millis, Runnable step) {
    timer.schedule(step, millis, TimeUnit.MILLISECONDS);
  }

  private static PublishException refusal(String code, String message) {
    return new PublishException(new Failure(code, message));
  }

  /** One home's backlog, and the threads that carry its requests. */
  private final class Home {
    private final String name;
    private final Route route;
    private final PendingEvents backlog;
    private int requests;

    /** A thread has been started and has not yet taken its batch, which new events can join. */
    private boolean starting;

    Home(String name) {
      this.name = name;
      this.route = sender.routeTo(name);
      this.backlog = new PendingEvents(route.budget, new SplittableRandom(), this::settled);
    }

    void wake() {
      if (backlog.hasReady() && !starting && requests < REQUESTS_PER_HOME) {
        starting = true;
        requests++;
        senders.submit(this::carry);
      } else if (backlog.isEmpty() && requests == 0) {
        homes.remove(name, this);
        if (closed && homes.isEmpty()) drained.complete(null);
      }
    }

    /** The threads are ours and nothing interrupts them. */
    private @Nullable Void carry() throws InterruptedException {
      var batch =
          step(
              () -> {
                starting = false;
                var taken = backlog.take(Moment.now(), route.requestLimit());
                if (taken.events().isEmpty()) requests--;
                return taken;
              });
      if (batch.events().isEmpty()) return null;
      var reply = sender.send(route, batch.events());
      // A wait for some topics holds up no others. One for the whole request also keeps its slot.
      boolean whole = reply instanceof Reply.Whole;
      var hold =
          step(
              () -> {
                var settled = backlog.settle(batch, reply, Moment.now());
                if (!whole || settled.queues().isEmpty()) requests--;
                return settled;
              });
      waitOut(hold, whole);
      return null;
    }

    private void waitOut(PendingEvents.Hold hold, boolean keepsSlot) {
      if (hold.queues().isEmpty()) return;
      later(hold.waitMillis(), () -> waitOut(resume(hold, keepsSlot), keepsSlot));
    }

    private void failInTime(PendingEvents.GivenUp topic) {
      Supplier<PendingEvents.GivenUp> failing =
          () -> {
            backlog.fail(topic);
            return topic;
          };
      later(topic.untilMillis() - Moment.now().steadyMillis(), () -> step(failing));
    }

    private PendingEvents.Hold resume(PendingEvents.Hold hold, boolean keepsSlot) {
      return step(
          () -> {
            var rest = backlog.resume(hold, Moment.now());
            if (keepsSlot && rest.queues().isEmpty()) requests--;
            return rest;
          });
    }

    /** Changes the backlog under the lock. */
    private <T> T step(Supplier<T> change) {
      synchronized (lock) {
        T result = change.get();
        for (var topic : backlog.takeGivenUp()) failInTime(topic);
        wake();
        return result;
      }
    }

    /** Each future has a thread of its own, so that a callback which blocks holds up no other. */
    private void settled(Pending event, Result result) {
      pendingBytes -= event.costBytes();
      event.future.completeOn(
          callbacks,
          () -> {
            inCallback.set(true);
            switch (result) {
              case Receipt receipt -> event.future.complete(receipt);
              case Failure failure ->
                  event.future.completeExceptionally(new PublishException(failure));
            }
          });
    }
  }

  /** The settings of a {@link Publisher}. Only the addresses have no default. */
  public static final class Builder {
    /** Keys last 5 minutes, and the last attempt needs time to arrive. */
    private static final Duration LONGEST_TIMEOUT = Duration.ofMinutes(4);

    private Endpoints endpoints;
    private @Nullable Supplier<String> token;
    private @Nullable HttpClient http;
    private Duration timeout = Duration.ofSeconds(60);
    private long maxPendingBytes = 32 << 20;

    /** With the application's code: a call of the token supplier, or the last callbacks. */
    Duration patience = TokenSource.USUAL_PATIENCE;

    private Builder(Endpoints endpoints) {
      this.endpoints = endpoints;
    }

    /** This home's events go only to these addresses. */
    public Builder home(String home, String... addresses) {
      endpoints = endpoints.withHome(home, addresses);
      return this;
    }

    /**
     * Called for every request, and given 10 s: have it cache its JWT, and renew it ahead of its
     * expiry.
     */
    public Builder token(Supplier<String> token) {
      this.token = token;
      return this;
    }

    /** How long an event is retried: 60 s by default, 4 minutes at most, and below retention. */
    public Builder timeout(Duration timeout) {
      if (!timeout.isPositive() || timeout.compareTo(LONGEST_TIMEOUT) > 0) {
        throw new IllegalArgumentException("the timeout must be within 4 minutes: keys expire");
      }
      this.timeout = timeout;
      return this;
    }

    /** The most unacknowledged data to hold, 32 MiB by default. Past it, publish throws. */
    public Builder maxPendingBytes(long bytes) {
      this.maxPendingBytes = bytes;
      return this;
    }

    /** For a private certificate authority or a proxy. The publisher does not close it. */
    public Builder httpClient(HttpClient http) {
      this.http = http;
      return this;
    }

    public Publisher build() {
      return new Publisher(this);
    }
  }
}
