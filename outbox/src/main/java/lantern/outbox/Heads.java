package lantern.outbox;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Some topics' last numbers. A relay may not subscribe, so it learns them by publishing.
 *
 * @param failures why the others' answers named no number
 */
record Heads(Map<String, Long> known, List<String> failures) {
  /** Lantern's highest, which only a topic that is used up could take next. */
  private static final long WRONG_NUMBER = 1L << 48;

  private static final Set<String> UNCLAIMABLE = Set.of("forbidden", "bad_topic");

  /** Stores nothing. */
  static Heads of(List<String> topics, TokenPace.Paced publisher) {
    return afterOffering(WRONG_NUMBER, topics, publisher);
  }

  /**
   * As {@link #of}, but the writer becomes the owner of each topic that has none. The topics that
   * it may not write to are left out, and are no failure.
   */
  static Heads afterClaiming(String writer, List<String> topics, TokenPace.Paced publisher) {
    return afterOffering(WRONG_NUMBER, writer, topics, publisher);
  }

  /** As {@link #of}, but a topic whose next number is this one gets an empty event. */
  static Heads afterOffering(long seq, List<String> topics, TokenPace.Paced publisher) {
    return afterOffering(seq, null, topics, publisher);
  }

  /**
   * A token's limit may let only some through before the publisher gives up. So the rest are
   * offered again, for as long as each round settles any.
   */
  private static Heads afterOffering(
      long seq, @Nullable String writer, List<String> topics, TokenPace.Paced publisher) {
    var heads = new HashMap<String, Long>();
    for (var left = topics; ; ) {
      var answers = new HashMap<String, CompletableFuture<Receipt>>();
      for (var topic : left) {
        answers.put(topic, publisher.publish(new Event(topic, "null", null, seq, writer)));
      }
      var failures = new HashMap<String, String>();
      answers.forEach(
          (topic, answer) -> {
            try {
              heads.put(topic, answer.join().seq());
            } catch (CompletionException failure) {
              if (!(failure.getCause() instanceof PublishException e)) throw failure;
              if (writer != null && UNCLAIMABLE.contains(e.code())) return;
              if (e.head().isPresent()) heads.put(topic, e.head().getAsLong());
              else failures.put(topic, TooEarly.messageOf(e));
            }
          });
      if (failures.isEmpty() || failures.size() == answers.size()) {
        return new Heads(heads, List.copyOf(failures.values()));
      }
      left = List.copyOf(failures.keySet());
    }
  }

  void requireAll() throws IOException {
    if (!failures.isEmpty()) throw new IOException(failures.getFirst());
  }
}
