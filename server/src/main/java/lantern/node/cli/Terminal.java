package lantern.node.cli;

import static java.util.regex.Matcher.quoteReplacement;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps text that came from elsewhere from forging a line or steering a terminal. */
final class Terminal {
  /** Format characters (Cf) are invisible, and some reverse the text that follows them. */
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Cs}\\p{Zl}\\p{Zp}]");

  private Terminal() {}

  /** The escapes are JSON's, so compact JSON keeps its meaning. */
  static String oneLine(String text) {
    return UNPRINTABLE.matcher(text).replaceAll(found -> quoteReplacement(escaped(found.group())));
  }

  private static String escaped(String character) {
    return character.chars().mapToObj("\\u%04x"::formatted).collect(joining());
  }

  static String table(List<String> header, Stream<List<String>> body) {
    List<List<String>> rows =
        Stream.concat(Stream.of(header), body)
            .map(row -> row.stream().map(Terminal::oneLine).toList())
            .toList();
    String format =
        IntStream.range(0, header.size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(1))
            .mapToObj(width -> "%-" + width + "s")
            .collect(joining("   "));
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing())
        .collect(joining("\n"));
  }

  static void complain(String message) {
    System.err.println(oneLine("lantern: " + message));
  }
}
