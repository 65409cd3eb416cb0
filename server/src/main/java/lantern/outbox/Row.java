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
 * @param seq 0 for a reset of a board that does not exist, which takes any number
 * @param data empty if it is too large to be worth reading
 * @param writer the transaction that wrote it, which tells it from a later row with its number
 * @param generation of the database that it was read from
 */
record Row(String topic, long seq, String data, String writer, long generation) {
  static final String RESET = "{\"lantern\": \"reset\"}";

  boolean isReset() {
    return data.equals(RESET);
  }

  /** Pages ignore such numbers, since a history that was lost may have used them. */
  boolean isFenced() {
    return seq != 0 && seq <= generation;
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
