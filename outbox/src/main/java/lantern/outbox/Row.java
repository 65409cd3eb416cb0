package lantern.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Publisher;
import lantern.client.Receipt;

/**
 * A row of the outbox.
 *
 * @param seq 0 for a reset of a board that does not exist, which takes any number. Below 0, a
 *     trigger has seen the board change with no event
 * @param data empty if it is too large to be worth reading, or is ahead of its board
 * @param writer the transaction that wrote it, which tells it from a later row with its number
 * @param generation of the database that it was read from
 */
record Row(String topic, long seq, String data, String writer, long generation) {
  /** However it is spaced, and even if it was encoded twice. */
  boolean isReset() {
    return data.length() < 100
        && data.replaceAll("\\\\n|[\\s\"\\\\]", "").equals("{lantern:reset}");
  }

  /** Pages ignore numbers up to the generation, since a lost history may have used them. */
  boolean isFenced() {
    return seq != 0 && seq <= generation;
  }

  Row withoutData() {
    return new Row(topic, seq, "", writer, generation);
  }

  CompletableFuture<Receipt> publish(Publisher publisher) {
    try {
      return isReset()
          ? publisher.reset(topic, key(), seq == 0 ? null : seq)
          : publisher.publish(new Event(topic, data, key(), seq));
    } catch (PublishException | IllegalArgumentException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Only a duplicate of this key proves that this row was sent. A used number proves nothing. */
  private String key() {
    var identity = String.join(" ", Long.toString(generation), writer, Long.toString(seq), data);
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
  }
}
