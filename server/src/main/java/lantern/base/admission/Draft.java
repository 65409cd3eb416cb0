package lantern.base.admission;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import lantern.base.topic.Keep;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Writer;
import org.jspecify.annotations.Nullable;

/**
 * An event that a publisher wants stored, already validated.
 *
 * @param data JSON, or nothing at all for a {@link #reset}
 * @param key UTF-8; a second draft with the same topic and key stores nothing
 * @param seq store the event only as this number
 * @param maySkip it is a reset, and {@code seq} may be any number above the topic's last. Only the
 *     lane's leader knows that number, so the token's grant travels there with the draft
 * @param writer a topic that has an owner takes only that writer's drafts
 * @param keepSeconds how long watchers get it even if it has expired, or 0
 */
public record Draft(
    Topic topic,
    byte[] data,
    byte @Nullable [] key,
    OptionalLong seq,
    boolean maySkip,
    Writer writer,
    int keepSeconds) {
  public static final int MAX_KEY_BYTES = 128;
  public static final int MAX_PER_REQUEST = 1000;
  public static final int MAX_REQUEST_BYTES = 4 << 20;

  /** The highest number that a reset may name. */
  public static final long MAX_RESET_SEQ = 1L << 48;

  /** What a draft costs beyond its data. */
  private static final int OVERHEAD_BYTES = 256;

  public Draft(Topic topic, byte[] data, byte @Nullable [] key, OptionalLong seq) {
    this(topic, data, key, seq, false, Writer.NONE, 0);
  }

  /** Tells the topic's viewers to reload. */
  public static Draft reset(Topic topic, byte @Nullable [] key, OptionalLong seq) {
    return new Draft(topic, new byte[0], key, seq);
  }

  /** It names a number that no topic is about to give, so it stores nothing and learns the head. */
  public static Draft question(Topic topic, byte[] data) {
    return new Draft(topic, data, null, OptionalLong.of(MAX_RESET_SEQ));
  }

  public static Draft question(Topic topic) {
    return question(topic, new byte[] {'0'});
  }

  /** One part's share of a {@link FeedSwitch}. A part takes no other draft. */
  public static Draft switching(Topic part, boolean isOn, long ticket) {
    return new Draft(part, new byte[] {(byte) (isOn ? '1' : '0')}, null, OptionalLong.of(ticket));
  }

  /** For a {@link #switching switch}. */
  public boolean turnsOn() {
    return data.length == 1 && data[0] == '1';
  }

  /** The same, but allowed to skip numbers if it is a reset. */
  public Draft allowedToSkip() {
    return new Draft(topic, data, key, seq, isReset(), writer, keepSeconds);
  }

  public Draft by(Writer writer) {
    return new Draft(topic, data, key, seq, maySkip, writer, keepSeconds);
  }

  public Draft keptFor(int seconds) {
    return new Draft(topic, data, key, seq, maySkip, writer, seconds);
  }

  /** Whether a client port could have made these of one request. */
  public static boolean areWithinLimits(List<Draft> drafts) {
    return !drafts.isEmpty()
        && drafts.size() <= MAX_PER_REQUEST
        && drafts.stream().mapToLong(draft -> draft.data.length).sum() <= MAX_REQUEST_BYTES
        && drafts.stream().allMatch(Draft::isWithinLimits);
  }

  private boolean isWithinLimits() {
    return data.length <= TopicEvent.MAX_DATA_BYTES
        && (key == null || (key.length > 0 && key.length <= MAX_KEY_BYTES))
        && seq.orElse(1) > 0
        && (keepSeconds == 0 || canBeKept())
        && !(isReset() && seq.orElse(1) > MAX_RESET_SEQ);
  }

  private boolean canBeKept() {
    return keepSeconds > 0
        && keepSeconds <= Keep.MAX_SECONDS
        && !isReset()
        && data.length <= Keep.MAX_DATA_BYTES;
  }

  /** What it counts as among its home's kept values, or 0. */
  public int keptBytes() {
    return keepSeconds == 0 ? 0 : Keep.costBytes(data.length);
  }

  /** The project that all of them belong to, or an empty name if there are several. */
  public static String projectOf(List<Draft> drafts) {
    String project = drafts.getFirst().topic.project();
    for (var draft : drafts) if (!draft.topic.project().equals(project)) return "";
    return project;
  }

  /** What they count as, for the limits. */
  public static long sizeBytes(List<Draft> drafts) {
    long bytes = 0;
    for (var draft : drafts) bytes += draft.sizeBytes();
    return bytes;
  }

  static Map<String, Long> bytesByProject(List<Draft> drafts) {
    var bytes = new HashMap<String, Long>(2);
    long run = 0;
    for (int i = 0; i < drafts.size(); i++) {
      String project = drafts.get(i).topic().project();
      run += drafts.get(i).sizeBytes();
      if (i + 1 < drafts.size() && drafts.get(i + 1).topic().project().equals(project)) continue;
      bytes.merge(project, run, Long::sum);
      run = 0;
    }
    return bytes;
  }

  public int sizeBytes() {
    return data.length + OVERHEAD_BYTES;
  }

  public boolean isReset() {
    return data.length == 0;
  }
}
