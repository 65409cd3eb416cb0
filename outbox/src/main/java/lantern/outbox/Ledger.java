package lantern.outbox;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The generations that have been used under one name, kept in Lantern, where no restore of the
 * database takes them back.
 *
 * <p>All that lasts there, and that a relay can read, is whether a topic has had an event. So a
 * generation is written in hexadecimal, and each prefix of that names a topic that gets one.
 */
record Ledger(String heartbeatTopic, TokenPace.Paced publisher) {
  private static final int DIGITS = 12;

  void add(long generation) throws IOException {
    var topics = new ArrayList<String>();
    var whole = topicOf(generation);
    for (int cut = 0; cut < DIGITS; cut++) topics.add(whole.substring(0, whole.length() - cut));
    Heads.afterOffering(1, topics, publisher).requireAll();
  }

  boolean has(long generation) throws IOException {
    return lastUsed(List.of(topicOf(generation))).isPresent();
  }

  /** The highest generation, if that is above this one. */
  OptionalLong highestAbove(long generation) throws IOException {
    var own = topicOf(generation);
    var above = new ArrayList<String>();
    for (int at = own.length() - DIGITS; at < own.length(); at++) {
      above.addAll(children(own.substring(0, at), Character.digit(own.charAt(at), 16) + 1));
    }
    var found = lastUsed(above);
    if (found.isEmpty()) return OptionalLong.empty();
    var highest = found.get();
    while (highest.length() < own.length()) {
      // A relay may have died while it added this one.
      highest = lastUsed(children(highest, 0)).orElse(highest + "0");
    }
    return OptionalLong.of(Long.parseLong(highest.substring(own.length() - DIGITS), 16));
  }

  String topicOf(long generation) {
    return "%s/%012x".formatted(heartbeatTopic, generation);
  }

  private static List<String> children(String parent, int fromDigit) {
    return "0123456789abcdef".chars().skip(fromDigit).mapToObj(c -> parent + (char) c).toList();
  }

  private Optional<String> lastUsed(List<String> topics) throws IOException {
    var heads = Heads.of(topics, publisher);
    heads.requireAll();
    return topics.stream()
        .filter(topic -> heads.known().getOrDefault(topic, 0L) > 0)
        .max(String::compareTo);
  }
}
