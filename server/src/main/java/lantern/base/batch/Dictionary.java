package lantern.base.batch;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import lantern.base.log.Entry;
import org.jspecify.annotations.Nullable;

/** A compression dictionary that a committed batch carried. It belongs to one thread. */
public final class Dictionary implements AutoCloseable {
  /**
   * How long, in lane time, new batches may name the entry that carried a dictionary. That entry
   * cannot be trimmed while they need it, so a leader carries its dictionary again this often.
   */
  public static final long LIFE_MILLIS = 20_000;

  /** A batch that has waited longer since it was packed is past its publishers' deadlines. */
  private static final long WRITE_WITHIN_MILLIS = 3_000;

  private final long position;
  private final long clockMillis;
  private final byte[] bytes;
  private final SharedContexts contexts;
  private @Nullable ZstdDecompressCtx context;

  Dictionary(long position, long clockMillis, byte[] bytes, SharedContexts contexts) {
    this.contexts = contexts;
    this.position = position;
    this.clockMillis = clockMillis;
    this.bytes = bytes;
  }

  public long position() {
    return position;
  }

  boolean isAliveAfter(Entry applied) {
    return applied.clockMillis() + WRITE_WITHIN_MILLIS - clockMillis < LIFE_MILLIS
        && applied.position() - position < Batch.MAX_DICTIONARY_DISTANCE / 2;
  }

  /** Never modify them. */
  public byte[] bytes() {
    return bytes;
  }

  /** Equal for dictionaries that decompress alike, wherever they were carried. */
  public Object contents() {
    return ByteBuffer.wrap(bytes);
  }

  /**
   * No other dictionary uses it, since a context that changes dictionary pulls all of it into the
   * CPU's cache.
   */
  ZstdDecompressCtx context() {
    if (context == null) context = contexts.take(bytes);
    return context;
  }

  /** Frees its native memory. */
  @Override
  public void close() {
    if (context != null) contexts.giveBack(bytes);
    context = null;
  }
}
