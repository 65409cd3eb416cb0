package lantern.edge.port.protocol;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;
import lantern.base.topic.TopicEvent;

/** Wall-clock times, as the API shows and takes them. */
public final class Timestamps {
  /** Fewer digits would be seconds. */
  private static final Pattern MILLIS = Pattern.compile("0|[0-9]{12,14}");

  private Timestamps() {}

  public static String format(long millis) {
    return TopicEvent.formatTime(millis);
  }

  public static long parseSince(String text) throws Refusal {
    if (MILLIS.matcher(text).matches()) return Long.parseLong(text);
    try {
      // A plus that was not escaped in the URL arrives as a space.
      return OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException notATime) {
      throw Refusal.badRequest(
          "since is a time with its zone, such as 2027-01-08T10:02:00Z, or milliseconds since 1970");
    }
  }
}
