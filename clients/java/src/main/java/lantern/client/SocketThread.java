package lantern.client;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps a socket open to some replica, and calls the listeners, for as long as it has topics. */
final class SocketThread extends Thread {
  private static final int MAX_TOPICS = 1_000;

  /** A socket that has worked for this long is forgiven the failures before it. */
  private static final long STABLE_MILLIS = 10_000;

  private static final long SILENCE_MILLIS = 2_000L * SocketSession.HEARTBEAT_SECONDS;
  private static final int MOST_DOUBLINGS = 4;
  private static final int CLOSE_TOO_LARGE = 1009;
  private static final int CLOSE_UNAUTHORIZED = 4401;

  /** Such a reason is no verdict on the token, which a stalled socket has yet to deliver. */
  private static final String NO_TOKEN = "no token was sent";

  final List<URI> addresses;

  /** Its readers are scouts, so no listener of the application's holds it up. */
  final boolean isForScouts;

  private final TopicSubscriber.Settings settings;
  private final Map<String, String> seals;

  /** The addresses whose failure the application has been told of, in this outage. */
  private final Set<URI> explained = new HashSet<>();

  /** Guards itself. Once it is empty, the thread ends and takes no more. */
  private final Map<String, TopicReader> readers = new LinkedHashMap<>();

  private volatile @Nullable SocketSession current;
  private final AtomicLong ticks = new AtomicLong();
  private int failures;
  private int timeouts;
  private int refusals;

  SocketThread(
      TopicReader first,
      boolean isForScouts,
      List<URI> addresses,
      TopicSubscriber.Settings settings,
      Map<String, String> seals) {
    super("lantern-subscriber");
    this.addresses = addresses;
    this.isForScouts = isForScouts;
    this.settings = settings;
    this.seals = seals;
    readers.put(first.topic(), first);
    first.feeder = this;
    setDaemon(false);
  }

  /** A wait between nothing and a ceiling that doubles, so that a crowd never returns together. */
  static long backoffMillis(int failures) {
    return PendingEvents.backoffMillis(ThreadLocalRandom.current(), failures, 500, 10_000);
  }

  /**
   * Grows only after the other addresses have had a try, or a few tries of a balancer's, since a
   * busy replica turns viewers away for the sake of those with room.
   */
  private long redialMillis(int failuresBefore) {
    int quickTries = Math.min(15, Math.max(3, addresses.size() - 1));
    return backoffMillis(Math.max(0, failuresBefore - quickTries));
  }

  /** A socket has one stream of a topic, so it refuses a second reader of it. */
  boolean tryAdd(TopicReader reader) {
    synchronized (readers) {
      var earlier = readers.get(reader.topic());
      boolean isFree = earlier == null ? readers.size() < MAX_TOPICS : earlier.hasEnded();
      if (readers.isEmpty() || !isFree) return false;
      readers.put(reader.topic(), reader);
      reader.feeder = this;
    }
    var session = current;
    if (session != null) session.wake();
    return true;
  }

  /** Says whether this thread has yet to go on from where it is now. */
  BooleanSupplier isHeldHere() {
    long seen = ticks.get();
    return () -> ticks.get() == seen;
  }

  List<TopicReader> openReaders() {
    synchronized (readers) {
      readers.values().removeIf(TopicReader::hasEnded);
      return List.copyOf(readers.values());
    }
  }

  @Override
  public void run() {
    var turns = new ArrayList<>(addresses);
    Collections.shuffle(turns);
    for (; !openReaders().isEmpty(); Collections.rotate(turns, 1)) {
      try {
        attempt(turns.getFirst());
        if (!openReaders().isEmpty()) sleep(redialMillis(failures++));
      } catch (InterruptedException e) {
        // Closing the subscriber cuts a wait short, and has ended every reader.
      } catch (RuntimeException | Error e) {
        // Such as an HttpClient that the application has closed. Nobody may be left waiting.
        var error = new SubscribeException("closed", "the subscriber's thread failed: " + e);
        error.initCause(e);
        for (var reader : openReaders()) reader.fail(error);
      }
    }
  }

  private void attempt(URI address) throws InterruptedException {
    try {
      serve(address, token());
    } catch (SubscribeException e) {
      settings.report(e);
    } catch (IOException e) {
      int code = e instanceof TextSocket.ClosedByReplica closed ? closed.code : 0;
      boolean isLate =
          settings.tokens() != null && String.valueOf(e.getMessage()).startsWith(NO_TOKEN);
      if (code == CLOSE_UNAUTHORIZED && !isLate) tokenRefused(String.valueOf(e.getMessage()));
      else if (code == CLOSE_TOO_LARGE) tokenRefused("the token is over 32 KiB");
      // One failure is routine. From the second in a row, each address's is told once.
      else if (failures > 0 && explained.add(address)) {
        var message = "cannot connect to " + address + "ws: " + e.getMessage();
        settings.report(new SubscribeException("unreachable", message));
      }
    }
  }

  private void tokenRefused(String cause) {
    var error = new SubscribeException("unauthorized", cause);
    settings.report(error);
    // Waiting cannot mend a fixed token that every address refuses.
    if (++refusals >= addresses.size() && settings.isTokenFixed()) {
      for (var reader : openReaders()) reader.fail(error);
    }
  }

  private @Nullable String token() throws InterruptedException {
    var tokens = settings.tokens();
    try {
      return tokens == null ? null : tokens.get();
    } catch (IOException e) {
      throw new SubscribeException("no_token", String.valueOf(e.getMessage()));
    }
  }

  private void serve(URI address, @Nullable String token) throws IOException, InterruptedException {
    var query = "ws?movable=1&heartbeat=" + SocketSession.HEARTBEAT_SECONDS;
    var uri = URI.create(address.toString().replaceFirst("http", "ws") + query);
    var session = new SocketSession(new TextSocket(settings.http(), uri), settings, seals);
    long stableAtMillis = Moment.now().steadyMillis() + STABLE_MILLIS;
    // A slow link looks like a dead replica, so repeated timeouts double the time allowed.
    long allowedMillis = SILENCE_MILLIS << Math.clamp(timeouts - 1L, 0, MOST_DOUBLINGS);
    boolean timedOut = false;
    current = session;
    try (session) {
      session.greet(token);
      for (var open = openReaders(); !open.isEmpty(); open = openReaders()) {
        ticks.incrementAndGet();
        session.reconcile(open, Moment.now().steadyMillis());
        timedOut = session.serve() > allowedMillis;
        if (timedOut) throw new IOException("no answer");
      }
    } finally {
      current = null;
      ticks.incrementAndGet();
      settings.lags().withdraw(session, !openReaders().isEmpty()).forEach(settings::report);
      if (session.isAccepted()) refusals = 0;
      if (timedOut) timeouts++;
      if (Moment.now().steadyMillis() >= stableAtMillis) {
        failures = 0;
        explained.clear();
        if (!timedOut) timeouts = 0;
      }
    }
  }
}
