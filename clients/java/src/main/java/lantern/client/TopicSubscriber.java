package lantern.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes to topics, and resumes each from its cursor whenever a socket fails. Share one between
 * threads. While it has a subscription, it keeps the JVM running.
 *
 * {@snippet :
 * try (var subscriber = TopicSubscriber.to("https://lisbon.example.com").token(() -> jwt).build()) {
 *   subscriber.subscribe("lisbon/acme/roadmap", "0", event -> index(event.json())).done().join();
 * }
 * }
 */
public final class TopicSubscriber implements AutoCloseable {
  static final System.Logger LOG = System.getLogger(TopicSubscriber.class.getName());
  private static final int MAX_LAST = 1_000;
  private static final int MAX_SOCKETS = 100;
  private static final Set<Long> PACES_MILLIS = Set.of(0L, 250L, 1_000L, 5_000L);

  /** What all its sockets have in common. */
  record Settings(
      HttpClient http,
      @Nullable TokenSource tokens,
      boolean isTokenFixed,
      Consumer<SubscribeException> onTrouble,
      Consumer<HomeLag> onLag,
      SocketLags lags) {
    void report(SubscribeException trouble) {
      tell(onTrouble, trouble);
    }

    void report(HomeLag lag) {
      tell(onLag, lag);
    }
  }

  private final Endpoints endpoints;
  private final Settings settings;
  private final boolean ownsHttp;

  /** Guards itself, and the fields below it. */
  private final List<SocketThread> sockets = new ArrayList<>();

  /** For each list of addresses, each home's word of how far it had come. */
  private final Map<List<URI>, Map<String, String>> seals = new HashMap<>();

  private boolean closed;

  private TopicSubscriber(Builder from) {
    var http = from.http != null ? from.http : Endpoints.defaultHttp();
    this.ownsHttp = from.http == null;
    this.endpoints = from.endpoints;
    this.settings =
        new Settings(
            http, from.tokens, from.isTokenFixed, from.onTrouble, from.onLag, new SocketLags());
  }

  /** Replicas or their load balancers. All count as equal. */
  public static Builder to(String... addresses) {
    return new Builder(Endpoints.of(addresses));
  }

  /**
   * Delivers a topic's events in order, with no gap and no repeat, or says that it cannot.
   *
   * @param cursor start after this: {@code "0"} is the beginning, and null the latest event
   * @throws SubscribeException {@code bad_topic}, {@code bad_cursor}, {@code too_many_topics} or
   *     {@code closed}
   */
  public TopicSubscription subscribe(
      String topic, @Nullable String cursor, TopicListener listener) {
    return add(new EventReader(topic, cursor, 0, listener));
  }

  /** As {@link #subscribe}, from up to {@code count} unexpired events back. At most 1,000. */
  public TopicSubscription subscribeToLast(String topic, int count, TopicListener listener) {
    if (count < 0 || count > MAX_LAST) throw new IllegalArgumentException("count is 0 to 1,000");
    return add(new EventReader(topic, null, count, listener));
  }

  /**
   * Delivers every event of a project or a home, once and in its topic's order, under one cursor.
   *
   * @param feed such as {@code lisbon/acme/*}
   * @param cursor start after this cursor of the feed, or with the next event if it is null
   */
  public TopicSubscription feed(String feed, @Nullable String cursor, FeedListener listener) {
    return FeedReader.start(this, feed, cursor, listener);
  }

  /** Delivers a topic's newest event, and then newer ones. It may skip those that are outdated. */
  public TopicSubscription watch(String topic, ValueListener listener) {
    return watch(topic, Duration.ZERO, listener);
  }

  /** The same, with at least {@code every} between values: 0, 250 ms, 1 s or 5 s. */
  public TopicSubscription watch(String topic, Duration every, ValueListener listener) {
    if (!PACES_MILLIS.contains(every.toMillis())) {
      throw new IllegalArgumentException("every is 0, 250 ms, 1 s or 5 s");
    }
    return add(new ValueReader(topic, every.toMillis(), listener));
  }

  /** Closes every subscription and socket. The subscriptions' cursors stay readable. */
  @Override
  public void close() {
    List<SocketThread> open;
    synchronized (sockets) {
      closed = true;
      open = List.copyOf(sockets);
    }
    for (var socket : open) {
      socket.openReaders().forEach(TopicReader::close);
      // A listener's close has waited for no other listener, so one may still be at work.
      if (!(Thread.currentThread() instanceof SocketThread)) socket.interrupt();
    }
    if (ownsHttp) settings.http().shutdownNow();
  }

  private TopicReader add(TopicReader reader) {
    check(reader.topic(), reader.cursor());
    reader.scouting = () -> sendScoutFor(reader);
    return place(reader, false);
  }

  private void sendScoutFor(TopicReader reader) {
    var scout = reader.newScout();
    reader.startWith(scout);
    try {
      place(scout, true);
    } catch (SubscribeException e) {
      scout.fail(e);
    }
  }

  private TopicReader place(TopicReader reader, boolean isScout) {
    var addresses = endpoints.serving(Endpoints.homeOf(reader.topic()));
    synchronized (sockets) {
      if (closed) throw new SubscribeException("closed", "this subscriber has been closed");
      for (var socket : sockets) {
        boolean fits = socket.isForScouts == isScout && socket.addresses.equals(addresses);
        if (fits && socket.tryAdd(reader)) return reader;
      }
      sockets.removeIf(socket -> socket.openReaders().isEmpty());
      if (sockets.size() == MAX_SOCKETS) {
        var message = "this subscriber has 100 sockets; let a topic's readers share a subscription";
        throw new SubscribeException("too_many_topics", message);
      }
      var held = seals.computeIfAbsent(addresses, key -> new ConcurrentHashMap<>());
      sockets.add(new SocketThread(reader, isScout, addresses, settings, held));
      sockets.getLast().start();
      return reader;
    }
  }

  /** The replica judges both, but could not name the topic in its answer to these. */
  private static void check(String topic, @Nullable String cursor) {
    if (!topic.matches("\\P{Cs}{1,255}")) {
      throw new SubscribeException("bad_topic", "a topic is valid Unicode, of 1 to 255 bytes");
    }
    if (cursor != null && !cursor.matches("0|\\w{1,64}-(0|[1-9]\\d{0,18})")) {
      throw new SubscribeException("bad_cursor", "\"" + cursor + "\" is not 0, or like k3x9-42");
    }
  }

  /** Calls the application, so that what it throws leaves no step half done. */
  static <T> void tell(Consumer<T> callback, T value) {
    try {
      callback.accept(value);
    } catch (Throwable e) {
      LOG.log(System.Logger.Level.ERROR, "a callback threw", e);
    }
  }

  /** The settings of a {@link TopicSubscriber}. Only the addresses have no default. */
  public static final class Builder {
    private Endpoints endpoints;
    private @Nullable TokenSource tokens;
    private boolean isTokenFixed = true;
    private @Nullable HttpClient http;
    private Consumer<SubscribeException> onTrouble =
        trouble -> LOG.log(System.Logger.Level.WARNING, trouble.getMessage());
    private Consumer<HomeLag> onLag = lag -> {};

    private Builder(Endpoints endpoints) {
      this.endpoints = endpoints;
    }

    /** This home's topics are read from these addresses. */
    public Builder home(String home, String... addresses) {
      endpoints = endpoints.withHome(home, addresses);
      return this;
    }

    /** Called for each new socket, and again before each token expires. It is given 10 s. */
    public Builder token(Supplier<String> token) {
      tokens = new TokenSource(token, TokenSource.USUAL_PATIENCE);
      isTokenFixed = false;
      return this;
    }

    /** One token for good. When it expires, every subscription ends with {@code unauthorized}. */
    public Builder token(String token) {
      token(() -> token);
      isTokenFixed = true;
      return this;
    }

    /** Hears of trouble that the subscriber is already working around. By default it is logged. */
    public Builder onTrouble(Consumer<SubscribeException> onTrouble) {
      this.onTrouble = onTrouble;
      return this;
    }

    /** Hears how far the replica is behind each home. */
    public Builder onLag(Consumer<HomeLag> onLag) {
      this.onLag = onLag;
      return this;
    }

    /** For a private certificate authority or a proxy. The subscriber does not close it. */
    public Builder httpClient(HttpClient http) {
      this.http = http;
      return this;
    }

    public TopicSubscriber build() {
      return new TopicSubscriber(this);
    }
  }
}
