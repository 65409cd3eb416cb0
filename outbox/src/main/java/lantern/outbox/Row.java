package lantern.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Publisher;
import lantern.client.Receipt;

/**
 * A row of the outbox.
 *
 * @param seq 0 for a board that has been deleted: see {@link #number}. Below 0, a trigger has seen
 *     the board change with no event, or leave its number: see {@link #LEFT}
 * @param data empty if it is too large to be worth reading, or is ahead of its board
 * @param xmin the transaction that wrote it, which tells it from a later row with its number
 * @param source the last heartbeat of the database that it was read from
 */
record Row(String topic, long seq, String data, String xmin, Beat source) {
  /**
   * The data of a deleted board's row once {@link Renumbering} has numbered it, for SQL and Java.
   */
  static final String GONE = "^[{]\"lantern_gone\": ([0-9]{1,15})[}]$";

  /**
   * A board that is deleted, renamed or numbered back leaves a row at this less its old number. A
   * snapshot may have that number, though no event ever had it. {@link Claims} leaves one for a
   * number that only Lantern has.
   */
  static final long LEFT = -1_000_000_000_000_000_000L;

  /** Half of Lantern's limit. To pass a larger number, set by mistake, could use a topic up. */
  static final long MAX_TO_PASS = 1L << 47;

  private static final Pattern GONE_PATTERN = Pattern.compile(GONE);

  /** However it is spaced, and even if it was encoded twice. */
  boolean isReset() {
    return seq == 0
        || (data.length() < 100
            && data.replaceAll("\\\\n|[\\s\"\\\\]", "").equals("{lantern:reset}"));
  }

  /**
   * What it is published as. A deleted board's number is in the data, since under that {@code seq}
   * the row would be in the way of the board's events if it were made again.
   */
  long number() {
    if (seq != 0) return seq;
    var gone = GONE_PATTERN.matcher(data);
    return gone.matches() ? Long.parseLong(gone.group(1)) : 0;
  }

  /** A number that a snapshot may have, or that another relay may yet send for a deletion; or 0. */
  long numberToPass() {
    if (seq == 0) return number();
    return seq <= LEFT && LEFT - seq <= MAX_TO_PASS ? LEFT - seq : 0;
  }

  long generation() {
    return source.generation();
  }

  /** Pages ignore numbers up to the generation, since a lost history may have used them. */
  boolean isFenced() {
    return number() <= generation();
  }

  Row withoutData() {
    return new Row(topic, seq, "", xmin, source);
  }

  CompletableFuture<Receipt> publish(Publisher publisher) {
    try {
      return isReset()
          ? publisher.reset(topic, key(), number(), source.writer())
          : publisher.publish(new Event(topic, data, key(), seq, source.writer()));
    } catch (PublishException | IllegalArgumentException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Only a duplicate of this key proves that this row was sent. A used number proves nothing. */
  private String key() {
    var identity = String.join(" ", Long.toString(generation()), xmin, Long.toString(seq), data);
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
  }
}
