package lantern.base.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import org.jspecify.annotations.Nullable;

/**
 * A valid topic name, {@code <home>/<path>}, and the 128-bit digest that stands for it in tables.
 */
public final class Topic {
  public static final int MAX_BYTES = 255;

  /** What to tell a user whose name was refused. */
  public static final String RULE =
      "a topic is <home>/<path>: at most 255 bytes of UTF-8, with no control character, * or empty"
          + " segment";

  /** A topic with this segment belongs to the server, and no client may name it. */
  public static final String HIDDEN = "_lantern";

  private static final int NO_PART = -1;

  /** Of {@link #digestLow}. They choose a topic's lane, and its part in any feed. */
  private static final long PART_BITS = (Feed.PARTS - 1L) << Integer.SIZE;

  /** Lets topics share their home's object. Threads may race for a slot, and do no harm. */
  private static final @Nullable Region[] HOMES = new Region[64];

  /** Likewise, so that comparing two topics' projects seldom reads more than the references. */
  private static final @Nullable String[] PROJECTS = new String[256];

  private final String name;
  private final Region home;
  private final long digestHigh;
  private final long digestLow;
  private final boolean isPart;

  /** Made when first asked for. Threads may race for it, and do no harm. */
  private @Nullable String project;

  /**
   * @param partNumber which part of a {@link Feed} it is, or {@link #NO_PART}
   */
  private Topic(String name, byte[] utf8, int partNumber) {
    this.name = name;
    this.home = shared(name.substring(0, name.indexOf('/')));
    var digest = Sha256.of(utf8);
    this.digestHigh = digest.getLong();
    long low = digest.getLong();
    this.isPart = partNumber != NO_PART;
    this.digestLow = isPart ? (low & ~PART_BITS) | ((long) partNumber << Integer.SIZE) : low;
  }

  private Topic(Topic owned, long digestHigh) {
    this.name = owned.name;
    this.home = owned.home;
    this.digestHigh = digestHigh;
    this.digestLow = owned.digestLow;
    this.isPart = false;
  }

  /**
   * Stands in tables for this topic's owner, or for the last call that switched this part. It is in
   * the same lane, and no name leads to it.
   */
  public Topic ownerRecord() {
    return new Topic(this, ~digestHigh);
  }

  /**
   * Likewise stands for one claim of this topic. Its number is that of the last event which the
   * topic had then. It is written once, with the claim, and not if there was none.
   *
   * @param ownerSeq what that claim made the number of the {@link #ownerRecord}
   */
  public Topic claimRecord(long ownerSeq) {
    return new Topic(this, ~digestHigh + ownerSeq);
  }

  /** Empty if the name breaks {@link #RULE}. The home need not exist. */
  public static Optional<Topic> parse(String name) {
    if (name.length() > MAX_BYTES || name.indexOf('/') < 0) return Optional.empty();
    int previous = '/';
    for (int i = 0; i < name.length(); i += Character.charCount(previous)) {
      int next = name.codePointAt(i);
      boolean halfOfAPair = next >= Character.MIN_SURROGATE && next <= Character.MAX_SURROGATE;
      boolean emptySegment = next == '/' && previous == '/';
      if (Character.isISOControl(next) || next == '*' || halfOfAPair || emptySegment) {
        return Optional.empty();
      }
      previous = next;
    }
    byte[] utf8 = name.getBytes(UTF_8);
    if (previous == '/' || utf8.length > MAX_BYTES) return Optional.empty();
    return Optional.of(new Topic(name, utf8, NO_PART));
  }

  /** The same, but a part of a {@link Feed} is allowed too. */
  public static Optional<Topic> parseOrPart(String name) {
    return parse(name).or(() -> Feed.parsePart(name));
  }

  static Topic ofPart(String name, int number) {
    return new Topic(name, name.getBytes(UTF_8), number);
  }

  /** Whether it is a part of a {@link Feed}. */
  public boolean isPart() {
    return isPart;
  }

  /** One of the server's own, under a home or a project. Empty if the name would be too long. */
  public static Optional<Topic> hidden(String under, String path) {
    return parse(under + "/" + HIDDEN + "/" + path);
  }

  /** One of the server's own that lies in that lane. Its path is the prefix and a number. */
  public static Topic hiddenIn(LaneId lane, String prefix, Topology topology) {
    for (int suffix = 0; ; suffix++) {
      Topic topic = hidden(lane.home().name(), prefix + suffix).orElseThrow();
      if (topic.lane(topology).equals(lane)) return topic;
    }
  }

  public boolean isHidden() {
    return name.contains("/" + HIDDEN + "/") || name.endsWith("/" + HIDDEN);
  }

  private static Region shared(String home) {
    int slot = Math.floorMod(home.hashCode(), HOMES.length);
    Region known = HOMES[slot];
    if (known == null || !known.name().equals(home)) HOMES[slot] = known = new Region(home);
    return known;
  }

  public String name() {
    return name;
  }

  public Region home() {
    return home;
  }

  /** The first two segments. */
  public String project() {
    String known = project;
    if (known != null) return known;
    int end = name.indexOf('/', home.name().length() + 1);
    String own = end < 0 ? name : name.substring(0, end);
    int slot = Math.floorMod(own.hashCode(), PROJECTS.length);
    known = PROJECTS[slot];
    if (known == null || !known.equals(own)) PROJECTS[slot] = known = own;
    project = known;
    return known;
  }

  public LaneId lane(Topology topology) {
    return new LaneId(home, laneAmong(topology.laneCounts().of(home)));
  }

  public int laneAmong(int lanes) {
    return (int) ((digestLow >>> 32) % lanes);
  }

  public long digestHigh() {
    return digestHigh;
  }

  public long digestLow() {
    return digestLow;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Topic topic
        && digestHigh == topic.digestHigh
        && digestLow == topic.digestLow;
  }

  @Override
  public int hashCode() {
    return (int) digestHigh;
  }

  @Override
  public String toString() {
    return name;
  }
}
