package lantern.outbox;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Publisher;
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

  /** Stores nothing. */
  static Heads of(List<String> topics, Publisher publisher) {
    return afterOffering(WRONG_NUMBER, topics, publisher);
  }

  /**
   * As {@link #of}, but the writer becomes the owner of each topic that has none. The topics that
   * it may not write to are left out, and are no failure.
   */
  static Heads afterClaiming(String writer, List<String> topics, Publisher publisher) {
    return afterOffering(WRONG_NUMBER, writer, topics, publisher);
  }

  /** As {@link #of}, but a topic whose next number is this one gets an empty event. */
  static Heads afterOffering(long seq, List<String> topics, Publisher publisher) {
    return afterOffering(seq, null, topics, publisher);
  }

  private static Heads afterOffering(
      long seq, @Nullable String writer, List<String> topics, Publisher publisher) {
    var answers = new HashMap<String, CompletableFuture<Receipt>>();
    for (var topic : topics) {
      answers.put(topic, publisher.publish(new Event(topic, "null", null, seq, writer)));
    }
    var heads = new HashMap<String, Long>();
    var failures = new ArrayList<String>();
    answers.forEach(
        (topic, answer) -> {
          try {
            heads.put(topic, answer.join().seq());
          } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof PublishException e)) throw failure;
            if (writer != null && e.code().equals("forbidden")) return;
            if (e.head().isPresent()) heads.put(topic, e.head().getAsLong());
            else failures.add(TooEarly.messageOf(e));
          }
        });
    return new Heads(heads, failures);
  }

  void requireAll() throws IOException {
    if (!failures.isEmpty()) throw new IOException(failures.getFirst());
  }
}
