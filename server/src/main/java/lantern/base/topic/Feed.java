package lantern.base.topic;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Every event under a home or a project. It is read as eight topics, its parts, whose names are the
 * feed's and a digit. Each part is in the same lane as the topics that it shows.
 *
 * <p>A part's numbers come in ranges of 2^40, and it is on while its last number is in an odd one.
 * So a switch is a reset that skips to the next range, and there is no other state.
 *
 * @param prefix a home, or a project
 */
public record Feed(String prefix) {
  /** Every count of lanes divides this. */
  public static final int PARTS = 8;

  public static final String RULE =
      "a feed is <home>/* or <home>/<project>/*, in at most 253 bytes of UTF-8";

  /** What to tell a user who reads a feed that is off. */
  public static final String OFF =
      "this feed is off; turn it on with POST /v1/feeds, or `lantern feed on`";

  /** What to tell a user who asks for a feed's value. */
  public static final String NO_WATCH = "a feed has no value to watch; subscribe to it";

  /** Where a part stands once it has first been turned on. */
  public static final long RANGE = 1L << 40;

  private static final String SUFFIX = "/*";

  /** Empty if the name breaks {@link #RULE}. The home need not exist. */
  public static Optional<Feed> parse(String name) {
    if (!name.endsWith(SUFFIX)) return Optional.empty();
    String prefix = name.substring(0, name.length() - SUFFIX.length());
    if (prefix.indexOf('/') != prefix.lastIndexOf('/')) return Optional.empty();
    // As long as a part's name, and as valid.
    return Topic.parse(prefix + "/x/0").map(_ -> new Feed(prefix));
  }

  /** Empty unless that is the name of a part. */
  public static Optional<Topic> parsePart(String name) {
    int slash = name.length() - 2;
    if (slash < 0 || name.charAt(slash) != '/') return Optional.empty();
    int number = name.charAt(slash + 1) - '0';
    if (number < 0 || number >= PARTS) return Optional.empty();
    return parse(name.substring(0, slash)).map(feed -> feed.part(number));
  }

  public static Feed ofPart(Topic part) {
    return new Feed(part.name().substring(0, part.name().lastIndexOf(SUFFIX)));
  }

  /** The number of the part that shows this topic, in any feed. */
  public static int partNumberOf(Topic topic) {
    return topic.laneAmong(PARTS);
  }

  /** Whether a reader of the first gets the second's events: it is that topic, or shows it. */
  public static boolean carries(Topic read, Topic topic) {
    if (!read.isPart()) return read.equals(topic);
    return partNumberOf(read) == partNumberOf(topic)
        && topic.name().startsWith(ofPart(read).prefix + "/");
  }

  public static boolean isOnAt(long partSeq) {
    return (partSeq & RANGE) != 0;
  }

  /** Whether it is a part, and no reader may be given that number of it. */
  public static boolean isOff(Topic topic, long seq) {
    return topic.isPart() && !isOnAt(seq);
  }

  /** Where a switch takes a part from that number. */
  public static long switchedFrom(long partSeq) {
    return (partSeq / RANGE + 1) * RANGE;
  }

  public String name() {
    return prefix + SUFFIX;
  }

  public Topic part(int number) {
    return Topic.ofPart(name() + "/" + number, number);
  }

  public List<Topic> parts() {
    return IntStream.range(0, PARTS).mapToObj(this::part).toList();
  }

  @Override
  public String toString() {
    return name();
  }
}
