package lantern.client;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A home's signed word of how far its history had come. The publisher shows it to the home, which
 * then notices if it has been rolled back since.
 */
final class HeldSeal {
  static final String HEADER = "Lantern-Seal";

  /** A replica has a new seal about this often, so most requests go without the header. */
  private static final long SHOW_EVERY_MILLIS = 1_000;

  /** A misspelt topic can start with anything, and a header cannot hold that. */
  private static final Pattern HOME = Pattern.compile("[\\w.-]{1,63}");

  private final String home;

  /** The home's name alone asks for a first seal. */
  private String held;

  private long showAtMillis;

  HeldSeal(String home) {
    this.home = home;
    this.held = home;
    this.showAtMillis = HOME.matcher(home).matches() ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** The header of a request that leaves now, if one is due. */
  synchronized Optional<String> toShow(long nowMillis) {
    return nowMillis >= showAtMillis ? Optional.of(held) : Optional.empty();
  }

  /** A new seal stands only for the one that was shown, so it replaces no other. */
  synchronized void answered(String shown, Optional<String> given, long nowMillis) {
    showAtMillis = nowMillis + SHOW_EVERY_MILLIS;
    if (shown.equals(held)) held = given.filter(seal -> seal.startsWith(home + ":")).orElse(held);
  }
}
