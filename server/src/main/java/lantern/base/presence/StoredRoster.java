package lantern.base.presence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An event of a room's hidden topic.
 *
 * @param members null if there is only a count
 * @param handover null below the feature level that has it
 */
public record StoredRoster(
    long count, @Nullable List<Listed> members, @Nullable Handover handover) {
  private static final String MEMBERS = ",\"members\":[";

  /** The two halves of a member's JSON, as in {@link MemberNote.Member}. */
  public record Listed(String name, String rest) {}

  /**
   * What the next leader needs, and no client is sent.
   *
   * @param term of the leader that wrote it
   * @param zeroMillis that leader's wall time, less the lane's clock
   * @param lastsSeconds how long each member stays after that term's end. For a count, the longest
   *     stay, and then each shorter one with how many have it
   * @param ended the connections that a later leave has ended, though their senders still name them
   */
  public record Handover(long term, long zeroMillis, List<Long> lastsSeconds, List<Long> ended) {}

  /** The same under every leader. Senders' ids are random, so two sums do not meet. */
  public static long connection(long sender, long serial) {
    return sender + serial;
  }

  /** Null if it is no roster. */
  public static @Nullable StoredRoster parse(byte[] data) {
    String json = new String(data, UTF_8);
    int at = json.indexOf(MEMBERS);
    String start = at < 0 ? json : json.substring(0, at);
    List<Long> count = numbers("count", start);
    List<Long> term = numbers("term", start);
    if (count.isEmpty()) return null;
    return new StoredRoster(
        count.getFirst(),
        at < 0 ? null : membersFrom(at + MEMBERS.length(), json),
        term.isEmpty()
            ? null
            : new Handover(
                term.getFirst(),
                numbers("zero", start).getFirst(),
                numbers("lasts", start),
                numbers("ended", start)));
  }

  /** A count stands for everyone. */
  public boolean includes(String name) {
    return members == null || members.stream().anyMatch(it -> it.name.equals(name));
  }

  public StoredRoster forClients() {
    return new StoredRoster(count, members, null);
  }

  public byte[] toJson() {
    var json = new StringBuilder("{");
    if (handover != null) {
      json.append("\"term\":")
          .append(handover.term)
          .append(",\"zero\":")
          .append(handover.zeroMillis);
      json.append(",\"lasts\":").append(array(handover.lastsSeconds.stream()));
      json.append(",\"ended\":").append(array(handover.ended.stream())).append(',');
    }
    json.append("\"count\":").append(count);
    if (members != null) {
      json.append(",\"members\":").append(array(members.stream().map(it -> it.name + it.rest)));
    }
    return json.append('}').toString().getBytes(UTF_8);
  }

  private static String array(Stream<?> items) {
    return items.map(String::valueOf).collect(joining(",", "[", "]"));
  }

  /** Those between that name and the next. */
  private static List<Long> numbers(String name, String json) {
    int from = json.indexOf('"' + name + '"');
    if (from < 0) return List.of();
    var numbers = new ArrayList<Long>();
    for (from += name.length() + 2; from < json.length() && json.charAt(from) != '"'; from++) {
      int to = from;
      while (to < json.length() && "-0123456789".indexOf(json.charAt(to)) >= 0) to++;
      if (to > from) numbers.add(Long.parseLong(json, from, to, 10));
      from = to;
    }
    return numbers;
  }

  /** A state may hold any text, even another member's name, so a search would not do. */
  private static List<Listed> membersFrom(int first, String json) {
    var members = new ArrayList<Listed>();
    boolean isInString = false;
    for (int i = first, start = first, nameEnd = first, depth = 0, commas = 0;
        i < json.length() && depth >= 0;
        i++) {
      char next = json.charAt(i);
      if (next == '"') {
        isInString = !isInString;
      } else if (isInString) {
        if (next == '\\') i++;
      } else if (next == '{' || next == '[') {
        if (depth++ == 0) start = i;
      } else if (next == ',') {
        if (depth == 1 && ++commas == 2) nameEnd = i;
      } else if ((next == '}' || next == ']') && --depth == 0) {
        members.add(new Listed(json.substring(start, nameEnd), json.substring(nameEnd, i + 1)));
        commas = 0;
      }
    }
    return members;
  }
}
