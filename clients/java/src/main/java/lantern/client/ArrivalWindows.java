package lantern.client;

import static java.util.stream.Collectors.joining;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Says when each request may arrive, on the clock of each server that has been met at its address.
 * A network or a proxy can hold a request long after its sender has left, and only the server can
 * then keep it from being stored. One that the window does not name refuses it.
 */
final class ArrivalWindows {
  /** How far a server's clock may be behind the guess at it. */
  private static final long SKEW_MILLIS = 2_000;

  /** A home writes a publish within 3 s of its arrival, or never. The rest is slack. */
  private static final long WRITE_MILLIS = 4_000;

  /** Clocks whose rates differ by 0.05% stay within the skew for this long. */
  private static final long TRUSTED_MILLIS = 3_600_000;

  /** Proxies take a header of 8 KiB. */
  private static final int MAX_CLOCKS = 100;

  static final String ASKS_THE_TIME = "0-0";

  /** What a server that refuses a window says of its clock. */
  record Reading(String clock, long millis) {}

  private record Known(Reading reading, long atMillis) {
    /** Its start catches a guess that is fast. */
    String window(long nowMillis, long forMillis) {
      long guess = reading.millis + nowMillis - atMillis;
      return reading.clock + ":" + Math.max(0, guess - SKEW_MILLIS) + "-" + (guess + forMillis);
    }
  }

  private final Map<URI, List<Known>> clocks = new HashMap<>();

  /** The Lantern-Window of a request that leaves at this time, on the steady clock. */
  synchronized String header(URI address, long nowMillis, long forMillis) {
    var known = knownAt(address);
    known.removeIf(one -> nowMillis - one.atMillis > TRUSTED_MILLIS);
    if (known.isEmpty()) return ASKS_THE_TIME;
    return known.stream().map(one -> one.window(nowMillis, forMillis)).collect(joining(","));
  }

  /** Returns whether that clock was known. */
  synchronized boolean correct(URI address, Reading reading, long nowMillis) {
    var known = knownAt(address);
    boolean wasKnown = known.removeIf(one -> one.reading.clock.equals(reading.clock));
    // In a round robin, the oldest is the one that is needed next.
    if (known.size() == MAX_CLOCKS) known.remove(ThreadLocalRandom.current().nextInt(MAX_CLOCKS));
    known.add(new Known(reading, nowMillis));
    return wasKnown;
  }

  synchronized boolean hasMetSeveral(URI address) {
    return knownAt(address).size() > 1;
  }

  /** How long after it left a request with such a window may still take a place in its topic. */
  static long landsWithinMillis(long forMillis) {
    return forMillis + SKEW_MILLIS + WRITE_MILLIS;
  }

  private List<Known> knownAt(URI address) {
    return clocks.computeIfAbsent(address, unmet -> new ArrayList<>());
  }
}
