package lantern.base.presence;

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
 * WrongSeq} if the leader lacks an earlier note.
 *
 * @param sender drawn at random
 * @param follows the last note that was answered, or 0 if the sender starts afresh
 */
public record MemberNote(long sender, long number, long follows, List<Part> parts) {
  /** A larger room has only a count. */
  public static final int MAX_LISTED = 50;

  private static final String PATH = "notes/";
  private static final String AFTER_HOME = "/" + Topic.HIDDEN + "/" + PATH;

  /**
   * All the sender's members of one room, in place of those that it last named.
   *
   * @param members none if there are too many to list
   * @param lacksRoster the room's last roster has expired, so the same one must be written again
   */
  public record Part(Topic roster, int count, List<Member> members, boolean lacksRoster) {}

  /**
   * @param serial tells it from the sender's other members
   * @param name the start of its JSON, through its {@code user} and {@code id}
   * @param rest the remainder of its JSON
   * @param isLost its connection has ended, or does not answer
   */
  public record Member(long serial, String name, String rest, boolean isLost, long ageMillis) {}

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

  private static Part readPart(WireReader in) {
    return new Part(
        Topic.parse(in.text())
            .filter(Topic::isHidden)
            .orElseThrow(() -> new WireReader.Malformed("a roster's topic is invalid")),
        in.below(Integer.MAX_VALUE),
        in.list(() -> new Member(in.count(), in.text(), in.text(), in.flag(), in.count())),
        in.flag());
  }

  private static void write(Part part, WireWriter out) {
    out.text(part.roster.name())
        .number(part.count)
        .list(
            part.members,
            it ->
                out.number(it.serial)
                    .text(it.name)
                    .text(it.rest)
                    .flag(it.isLost)
                    .number(it.ageMillis))
        .flag(part.lacksRoster);
  }
}
