package lantern.node.cli;

import java.util.regex.Pattern;

/** Keeps text that came from elsewhere from forging a line or steering a terminal. */
final class Terminal {
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

  private Terminal() {}

  /** The escapes are JSON's, so compact JSON keeps its meaning. */
  static String oneLine(String text) {
    return UNPRINTABLE
        .matcher(text)
        .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
  }
}
