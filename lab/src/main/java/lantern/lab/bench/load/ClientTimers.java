package lantern.lab.bench.load;

import java.util.random.RandomGenerator;

/**
 * When one viewer gives up on a connection, and how long it then waits. The rules are those of the
 * TypeScript client's {@code backoff.ts} and {@code watchdog.ts}.
 */
final class ClientTimers {
  private static final long FIRST_BACKOFF_MILLIS = 500;
  private static final long LONGEST_BACKOFF_MILLIS = 10_000;
  private static final long STABLE_MICROS = 10 * Crew.MICROS_A_SECOND;
  private static final long OPEN_TIMEOUT_MICROS = 10 * Crew.MICROS_A_SECOND;
  private static final int LONGEST_SLACK_S = 10;
  private static final int MOST_DOUBLINGS = 4;

  /** Of a client that knows one address, a balancer's. */
  private static final int QUICK_TRIES = 3;

  /** No heartbeat allows less silence than this. */
  static final long LEAST_SILENCE_MICROS = silenceMicros(1);

  private int failures;
  private int timeouts;
  private boolean connected;
  private long connectedMicros;

  /** A wait between nothing and a ceiling that doubles with each failure. */
  static long backoffMillis(int failures, RandomGenerator random) {
    long ceiling = FIRST_BACKOFF_MILLIS << Math.min(failures, Integer.SIZE);
    return random.nextLong(Math.min(LONGEST_BACKOFF_MILLIS, ceiling));
  }

  void connected(long nowMicros) {
    connected = true;
    connectedMicros = nowMicros;
  }

  /** A connection that lasted is forgiven the failures before it. */
  void disconnected(long nowMicros) {
    if (connected && nowMicros - connectedMicros >= STABLE_MICROS) {
      failures = 0;
      timeouts = 0;
    }
    connected = false;
  }

  /** Counts a failure, and gives the wait before the next try. */
  long failed(RandomGenerator random) {
    return backoffMillis(Math.max(0, failures++ - QUICK_TRIES), random);
  }

  /** Frames that come in time on a connection that has lasted end the extra patience. */
  void heard(long previousMicros, long nowMicros, int heartbeatS) {
    if (timeouts > 0
        && connected
        && nowMicros - connectedMicros >= STABLE_MICROS
        && nowMicros - previousMicros < silenceMicros(heartbeatS)) timeouts = 0;
  }

  void timedOut() {
    timeouts++;
  }

  boolean hasFailed() {
    return failures > 0;
  }

  /** Each timeout in a row after the first doubles the silence that is allowed. */
  long allowedSilenceMicros(int heartbeatS) {
    return (connected ? silenceMicros(heartbeatS) : OPEN_TIMEOUT_MICROS)
        << Math.clamp(timeouts - 1, 0, MOST_DOUBLINGS);
  }

  private static long silenceMicros(int heartbeatS) {
    return (heartbeatS + Math.min(heartbeatS, LONGEST_SLACK_S)) * Crew.MICROS_A_SECOND;
  }
}
