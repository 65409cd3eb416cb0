package lantern.base.batch;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import lantern.base.log.Entry;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;

/** Decompresses events. Each thread needs its own. */
public final class Unpacker implements AutoCloseable {
  private final ZstdDecompressCtx plain = newContext();
  private final SharedContexts contexts = new SharedContexts();
  private final byte[] scratch = new byte[Batch.MAX_DATA_BYTES];

  /** The dictionary in a committed batch that carries one. */
  public Dictionary dictionaryIn(Entry carrier) {
    byte[] bytes = expand(Batch.ofCommitted(carrier).dictionary(), plain);
    return new Dictionary(carrier.position(), carrier.clockMillis(), bytes, contexts);
  }

  /**
   * Gives a group's events from a number on, for as long as {@code wantsMore} says so.
   *
   * @param bytes a heap buffer, positioned at the group
   * @param dictionary the one at the batch's {@link Batch#dictionaryPosition}, if it names one
   */
  public void unpack(
      ByteBuffer bytes,
      Batch.Group group,
      @Nullable Dictionary dictionary,
      Topic topic,
      long fromSeq,
      Predicate<TopicEvent> wantsMore) {
    var context = dictionary == null ? plain : dictionary.context();
    for (long seq = group.firstSeq(); seq <= group.lastSeq(); seq++) {
      var label = Label.take(bytes);
      var blob = Batch.blob(bytes);
      if (seq < fromSeq) continue;
      byte[] data = expand(blob, context);
      if (label != null) data = label.wrap(topic, data);
      if (!wantsMore.test(new TopicEvent(topic, seq, data))) return;
    }
  }

  @Override
  public void close() {
    plain.close();
  }

  /** One that has left its batch. */
  Dictionary dictionaryOf(byte[] bytes) {
    return new Dictionary(0, 0, bytes, contexts);
  }

  static ZstdDecompressCtx newContext() {
    return new ZstdDecompressCtx().setMagicless(true);
  }

  byte[] expand(Batch.Blob blob, @Nullable Dictionary dictionary) {
    return expand(blob, dictionary == null ? plain : dictionary.context());
  }

  private byte[] expand(Batch.Blob blob, ZstdDecompressCtx context) {
    if (!blob.isCompressed()) {
      return Arrays.copyOfRange(blob.entry(), blob.offset(), blob.offset() + blob.length());
    }
    int length =
        context.decompressByteArray(
            scratch, 0, scratch.length, blob.entry(), blob.offset(), blob.length());
    return Arrays.copyOf(scratch, length);
  }
}
