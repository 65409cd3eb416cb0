package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import lantern.base.admission.Party;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * What the start of a publish's text says, found without parsing it, so that a flood costs little
 * to refuse. It is a guess, and decides only where the request waits. The text has a character for
 * each byte, and may be cut.
 *
 * @param identity a hash of the first topic and key, which a retry has too; 0 with no key
 */
public record Opening(Party party, long identity) {
  private static final String TOPIC = "\"topic\"";
  private static final String KEY = "\"key\"";

  /** To tell that a request is of many projects. */
  private static final int ENOUGH_EVENTS = 16;

  /**
   * Null unless the topics are written plainly, and are either one project's, or one home's with no
   * project having a large part.
   */
  public static @Nullable Opening of(String text, List<Region> homes) {
    int at = text.indexOf(TOPIC);
    String topic = valueOf(TOPIC, at, text);
    if (topic == null) return null;
    Region home = null;
    for (Region each : homes) if (isIn(each, topic)) home = each;
    if (home == null) return null;
    boolean isOneEvent = text.indexOf(TOPIC, at + 1) < 0;
    String project = isOneEvent ? projectOf(topic, home) : projectOfMany(text, at, home);
    if (project == null) return null;
    String key = valueOf(KEY, ownKeyAt(text), text);
    long both = key == null ? 0 : (long) topic.hashCode() << 32 ^ key.hashCode();
    return new Opening(new Party(home, decoded(project)), both * 0x9e3779b97f4a7c15L);
  }

  /** The first that is written plainly. */
  public static Optional<Topic> firstTopic(String text) {
    String name = valueOf(TOPIC, text.indexOf(TOPIC), text);
    return name == null ? Optional.empty() : Topic.parse(decoded(name));
  }

  private static @Nullable String projectOfMany(String text, int firstAt, Region home) {
    var bytesByProject = new HashMap<String, Integer>();
    int at = firstAt;
    for (int events = 0;
        at >= 0 && (events < ENOUGH_EVENTS || bytesByProject.size() == 1);
        events++) {
      int next = text.indexOf(TOPIC, at + 1);
      String topic = valueOf(TOPIC, at, text);
      boolean isCut = topic == null && next < 0 && text.length() - at < 2 * Topic.MAX_BYTES;
      if (isCut) break;
      if (topic == null || !isIn(home, topic)) return null;
      int bytes = (next < 0 ? text.length() : next) - at;
      bytesByProject.merge(projectOf(topic, home), bytes, Integer::sum);
      at = next;
    }
    if (bytesByProject.size() == 1) return bytesByProject.keySet().iterator().next();
    int seenBytes = at < 0 ? text.length() : at;
    for (int bytes : bytesByProject.values()) if (bytes * Party.LARGE_PART > seenBytes) return null;
    return "";
  }

  /** Where the first event's member of that name is, and not one inside its data. Or -1. */
  private static int ownKeyAt(String text) {
    int last = text.lastIndexOf(KEY);
    int depth = 0;
    for (int at = text.indexOf('{'); at >= 0 && at <= last; at++) {
      switch (text.charAt(at)) {
        case '{' -> depth++;
        case '}' -> {
          if (--depth == 0) return -1;
        }
        case '"' -> {
          if (depth == 1 && text.startsWith(KEY, at)) return at;
          at = endOfString(text, at);
        }
        default -> {}
      }
    }
    return -1;
  }

  private static int endOfString(String text, int open) {
    for (int at = text.indexOf('"', open + 1); at >= 0; at = text.indexOf('"', at + 1)) {
      int escapes = 0;
      while (text.charAt(at - 1 - escapes) == '\\') escapes++;
      if (escapes % 2 == 0) return at;
    }
    return text.length();
  }

  private static boolean isIn(Region home, String topic) {
    return topic.startsWith(home.name()) && topic.startsWith("/", home.name().length());
  }

  private static String projectOf(String topic, Region home) {
    int end = topic.indexOf('/', home.name().length() + 1);
    return end < 0 ? topic : topic.substring(0, end);
  }

  /**
   * The string of the member whose name is there. Null if it is missing, cut or has an unusual
   * escape.
   */
  private static @Nullable String valueOf(String name, int at, String text) {
    if (at < 0) return null;
    int open = at + name.length();
    while (open < text.length() && (text.charAt(open) == ':' || text.charAt(open) <= ' ')) open++;
    int close = text.startsWith("\"", open) ? text.indexOf('"', open + 1) : -1;
    if (close < 0 || close - open > Topic.MAX_BYTES + 1) return null;
    // PHP writes every slash so.
    String value = text.substring(open + 1, close).replace("\\/", "/");
    return value.indexOf('\\') < 0 ? value : null;
  }

  private static String decoded(String bytes) {
    return new String(bytes.getBytes(ISO_8859_1), UTF_8);
  }
}
