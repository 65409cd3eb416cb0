package lantern.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The life of one socket: it asks for its thread's topics, and hands each its frames. */
final class SocketSession implements AutoCloseable {
  static final int HEARTBEAT_SECONDS = 2;
  private static final long TICK_MILLIS = 100;

  /** The socket reads only a little ahead, and needs a moment to bring what has arrived. */
  private static final long REFILL_MILLIS = 2;

  /** A longer time between two looks at the socket shows that this process was paused. */
  private static final long LONGEST_TICK_MILLIS = 1_000;

  private static final long SHORTEST_TOKEN_USE_MILLIS = 1_000;

  /** A large frame is given the time that it needs at 32 kbit/s. */
  private static final long SLOWEST_BYTES_PER_MILLI = 4;

  /** {@code unauthorized} concerns the connection, which mends it with a new token. */
  private static final Set<String> PASSING = Set.of("overloaded", "not_ready", "unauthorized");

  private final TextSocket socket;
  private final TopicSubscriber.Settings settings;
  private final Map<String, String> seals;
  private final Map<String, TopicReader> asked = new HashMap<>();

  /** Unanswered unsubscribes. Until then, a topic's frames belong to its earlier stream. */
  private final Map<String, Integer> leaving = new HashMap<>();

  private final Set<ValueReader> withValues = new LinkedHashSet<>();
  private @Nullable Thread renewal;
  private boolean isAccepted;

  /** Since the listeners finished with the last frame, so a slow listener is not silence. */
  private long silenceMillis;

  private long countedAtMillis = steadyMillis();

  SocketSession(TextSocket socket, TopicSubscriber.Settings settings, Map<String, String> seals) {
    this.socket = socket;
    this.settings = settings;
    this.seals = seals;
  }

  void greet(@Nullable String token) {
    if (token != null) socket.send(Map.of("type", "auth", "token", token));
    var shown = String.join(",", seals.values());
    socket.send(Map.of("type", "heartbeat", "seconds", HEARTBEAT_SECONDS, "seal", shown));
  }

  boolean isAccepted() {
    return isAccepted;
  }

  /** Leaves the topics that have ended, and asks for those that are due. */
  void reconcile(List<TopicReader> readers, long nowMillis) {
    for (var reader : List.copyOf(asked.values())) {
      if (!reader.hasEnded()) continue;
      asked.remove(reader.topic());
      leaving.merge(reader.topic(), 1, Integer::sum);
      socket.send(Map.of("type", "unsubscribe", "topic", reader.topic()));
    }
    for (var reader : readers) {
      if (reader.askAtMillis <= nowMillis && asked.putIfAbsent(reader.topic(), reader) == null) {
        socket.send(reader.ask());
      }
    }
  }

  /** Handles frames for one tick, or until it is woken. Returns how long it has been silent. */
  long serve() throws IOException, InterruptedException {
    try {
      receiveForATick();
      return silenceMillis;
    } finally {
      deliverValues();
    }
  }

  /** A watcher gets only the last of the values that came while its listener was busy. */
  private void deliverValues() {
    if (withValues.isEmpty()) return;
    withValues.forEach(ValueReader::deliverNewest);
    withValues.clear();
    countedAtMillis = steadyMillis();
  }

  private void receiveForATick() throws IOException, InterruptedException {
    long untilMillis = steadyMillis() + TICK_MILLIS;
    do {
      var text = socket.next(withValues.isEmpty() ? TICK_MILLIS : REFILL_MILLIS);
      if (text == null || text.isEmpty()) {
        long nowMillis = steadyMillis();
        silenceMillis += Math.min(nowMillis - countedAtMillis, LONGEST_TICK_MILLIS);
        countedAtMillis = nowMillis;
        break;
      }
      silenceMillis = 0;
      receive(new ServerFrame(text));
      countedAtMillis = steadyMillis();
    } while (countedAtMillis < untilMillis);
  }

  private static long steadyMillis() {
    return System.nanoTime() / 1_000_000;
  }

  void wake() {
    socket.wake();
  }

  @Override
  public void close() {
    socket.close();
    if (renewal != null) renewal.interrupt();
  }

  private void receive(ServerFrame frame) {
    switch (frame.text("type")) {
      case "event", "subscribed", "reset", "watching", "value", "no_value" -> {
        var reader = readerOf(frame);
        if (reader != null) reader.receive(frame);
        if (reader instanceof ValueReader watch) withValues.add(watch);
      }
      case "error" -> {
        deliverValues();
        refused(frame);
      }
      case "ping" ->
          silenceMillis = -frame.optionalNumber("next_bytes").orElse(0) / SLOWEST_BYTES_PER_MILLI;
      case "unsubscribed" -> unsubscribed(frame.text("topic"));
      case "authed" -> {
        isAccepted = true;
        frame.optionalNumber("expires_in_ms").ifPresent(this::renewWithin);
      }
      case "seal" -> seals.put(frame.text("home"), frame.text("seal"));
      case "status" -> {
        deliverValues();
        var lag =
            new HomeLag(frame.text("home"), frame.text("state"), frame.optionalNumber("lag_ms"));
        settings.lags().note(this, lag);
        settings.report(lag);
      }
      default -> {} // Later versions may add types.
    }
  }

  /** A replica tells a socket only of the homes in which that has a topic. */
  private void unsubscribed(String topic) {
    leaving.computeIfPresent(topic, (unused, left) -> left > 1 ? left - 1 : null);
    var home = Endpoints.homeOf(topic);
    if (asked.keySet().stream().map(Endpoints::homeOf).noneMatch(home::equals)) {
      settings.lags().leave(this, home).ifPresent(settings::report);
    }
  }

  private @Nullable TopicReader readerOf(ServerFrame frame) {
    var topic = frame.text("topic");
    return leaving.containsKey(topic) ? null : asked.get(topic);
  }

  private void refused(ServerFrame frame) {
    var error = frame.error();
    if (!frame.has("topic")) settings.report(error);
    var reader = frame.has("topic") ? readerOf(frame) : null;
    if (reader == null) return;
    asked.remove(reader.topic());
    if (!PASSING.contains(error.code())) reader.fail(error);
    else if (error.limit().isPresent() && reader.failures == 0) settings.report(error);
    reader.askAtMillis =
        Moment.now().steadyMillis() + SocketThread.backoffMillis(reader.failures++);
  }

  /**
   * On a thread of its own, so that neither a slow supplier nor a slow listener delays the other.
   */
  private void renewWithin(long lifeMillis) {
    var tokens = settings.tokens();
    if (tokens == null || settings.isTokenFixed()) return;
    if (renewal != null) renewal.interrupt();
    long useMillis = (long) (lifeMillis * ThreadLocalRandom.current().nextDouble(0.5, 2 / 3.0));
    renewal = Thread.startVirtualThread(() -> renew(tokens, useMillis));
  }

  private void renew(TokenSource tokens, long afterMillis) {
    for (int failures = 0; ; afterMillis = SocketThread.backoffMillis(failures++)) {
      try {
        Thread.sleep(Math.max(SHORTEST_TOKEN_USE_MILLIS, afterMillis));
        socket.send(Map.of("type", "auth", "token", tokens.get()));
        return;
      } catch (IOException e) {
        settings.report(new SubscribeException("no_token", String.valueOf(e.getMessage())));
      } catch (InterruptedException e) {
        return; // The socket has ended.
      }
    }
  }
}
