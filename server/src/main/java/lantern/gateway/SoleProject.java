package lantern.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.regex.Pattern;
import lantern.topic.Topic;

/** Tells whose a publish is without parsing it, so that a flood costs little to refuse. */
final class SoleProject {
  private static final String MEMBER = "\"topic\"";
  private static final Pattern THROUGH_PROJECT =
      Pattern.compile("\"topic\" ?: ?\"([^\"\\\\/]{1,255}/[^\"\\\\/]{1,255})/");

  private static final Pattern WHOLE_TOPIC = Pattern.compile("\"topic\" ?: ?\"([^\"\\\\]+)\"");

  private SoleProject() {}

  /** The first that is written plainly. The text may be cut. */
  static Optional<Topic> firstTopic(byte[] body, int length) {
    var first = WHOLE_TOPIC.matcher(new String(body, 0, length, UTF_8));
    return first.find() ? Topic.parse(first.group(1)) : Optional.empty();
  }

  /** Empty unless every {@code "topic"} is plainly followed by one project. The text may be cut. */
  static Optional<String> of(byte[] body, int length) {
    var text = new String(body, 0, length, ISO_8859_1);
    int at = text.indexOf(MEMBER);
    if (at < 0) return Optional.empty();
    var first = THROUGH_PROJECT.matcher(text).region(at, length);
    if (!first.lookingAt()) return Optional.empty();
    String opening = first.group();
    while ((at = text.indexOf(MEMBER, at + opening.length())) >= 0) {
      if (!text.regionMatches(at, opening, 0, Math.min(opening.length(), length - at)))
        return Optional.empty();
    }
    return Optional.of(new String(body, first.start(1), first.end(1) - first.start(1), UTF_8));
  }
}
