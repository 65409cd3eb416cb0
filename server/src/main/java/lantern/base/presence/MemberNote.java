package lantern.base.presence;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Topology;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Topic;

/**
 * What one port thread tells a lane's leader of its members. It travels as a publish, and is never
 * stored. The answer is {@code Stored}, whose number says how many parts were taken, or {@code
 * WrongSeq} if the leader lacks an earlier note. {@code Stored} is a {@code duplicate} while a
 * leave that this sender told of has yet to reach a stored roster.
 *
 * @param sender drawn at random
 * @param follows the last note that was answered, or 0 if the sender starts afresh
 */
public record MemberNote(long sender, long number, long follows, List<Part> parts) {
  /** A larger room has only a count. */
  public static final int MAX_LISTED = 50;

  /** How long a member stays listed once its connection or its process has ended. */
  public static final long STAY_NANOS = SECONDS.toNanos(30);

  /** So long after a leave, even an earlier connection that fell silent has been unlisted. */
  public static final long LEAVE_MATTERS_NANOS = SECONDS.toNanos(45);

  private static final String PATH = "notes/";
  private static final String AFTER_HOME = "/" + Topic.HIDDEN + "/" + PATH;

  /**
   * All the sender's members of one room, in place of those that it last named.
   *
   * @param members none if there are too many to list
   * @param lacksRoster the room's last roster has expired, so the same one must be written again
   * @param leaves those that this leader has yet to take
   * @param hasNewcomers it has more members than any leader has taken
   */
  public record Part(
      Topic roster,
      int count,
      List<Member> members,
      boolean lacksRoster,
      List<Leave> leaves,
      boolean hasNewcomers) {
    public Part(Topic roster, int count, List<Member> members, boolean lacksRoster) {
      this(roster, count, members, lacksRoster, List.of(), true);
    }
  }

  /**
   * @param serial rises with each of the sender's joins
   * @param name the start of its JSON, through its {@code user} and {@code id}
   * @param rest the remainder of its JSON
   * @param isLost its connection has ended, or does not answer
   * @param ageMillis since it joined
   * @param lastsMillis until it is unlisted, if it is lost
   */
  public record Member(
      long serial, String name, String rest, boolean isLost, long ageMillis, long lastsMillis) {}

  /**
   * A tab has gone for certain, which also ends its earlier connections, whoever has them.
   *
   * @param ageMillis since it joined
   * @param goneMillis since it left
   */
  public record Leave(long serial, String name, long ageMillis, long goneMillis) {}

  /** A topic of that lane, so that notes sent to it reach the lane's leader. */
  public static Topic addressOf(LaneId lane, Topology topology) {
    return Topic.hiddenIn(lane, PATH, topology);
  }

  public static boolean isIn(Draft draft) {
    return draft.topic().name().startsWith(AFTER_HOME, draft.topic().home().name().length());
  }

  public static MemberNote in(Draft draft) {
    var in = new WireReader(draft.data());
    return new MemberNote(in.int64(), in.count(), in.count(), in.list(() -> readPart(in)));
  }

  public Draft to(Topic address) {
    var out = new WireWriter().int64(sender).number(number).number(follows);
    out.list(parts, part -> write(part, out));
    return new Draft(address, out.toBytes(), null, OptionalLong.empty());
  }

  // 0.6.0 neither sends nor reads the last fields of a part and of a member.
  private static Part readPart(WireReader in) {
    return new Part(
        Topic.parse(in.text())
            .filter(Topic::isHidden)
            .orElseThrow(() -> new WireReader.Malformed("a roster's topic is invalid")),
        in.below(Integer.MAX_VALUE),
        in.list(() -> readMember(in)),
        in.flag(),
        in.hasMore()
            ? in.list(() -> new Leave(in.count(), in.text(), in.count(), in.count()))
            : List.of(),
        !in.hasMore() || in.flag());
  }

  private static Member readMember(WireReader in) {
    return new Member(
        in.count(),
        in.text(),
        in.text(),
        in.flag(),
        in.count(),
        in.hasMore() ? in.count() : NANOSECONDS.toMillis(STAY_NANOS));
  }

  private static void write(Part part, WireWriter out) {
    out.text(part.roster.name())
        .number(part.count)
        .list(part.members, it -> write(it, out))
        .flag(part.lacksRoster)
        .list(
            part.leaves,
            it -> out.number(it.serial).text(it.name).number(it.ageMillis).number(it.goneMillis))
        .flag(part.hasNewcomers);
  }

  private static void write(Member member, WireWriter out) {
    out.number(member.serial).text(member.name).text(member.rest).flag(member.isLost);
    out.number(member.ageMillis).number(member.lastsMillis);
  }
}
