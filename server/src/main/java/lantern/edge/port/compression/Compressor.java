package lantern.edge.port.compression;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import lantern.base.fairness.Ration;
import lantern.edge.port.protocol.HttpReply;
import org.jspecify.annotations.Nullable;

/**
 * Compresses what one thread sends. Deflating a byte costs about thirty times as much as sending
 * it, so the thread has an allowance, and past that it sends its busiest projects plain text. See
 * journal/compression.md.
 */
public final class Compressor {
  /** A smaller event saves at most one packet, and deflating it would double what it costs. */
  public static final int MIN_BYTES = 2048;

  /** An event with this many viewers repays the work, and so needs no allowance. */
  static final int CROWD = 32;

  private static final byte[] NO_GAIN = {};
  private static final byte[] FRAME_END = {'}'};

  /** RFC 7692, section 7.2.1: a flush ends with these many bytes, which are not sent. */
  private static final int FLUSH_MARK_BYTES = 4;

  private static final int BYTES_A_SECOND = 2_000_000;
  private static final int BYTES_AT_ONCE = 1_000_000;

  private final Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
  private final RecentEvents recent;
  private final LongSupplier nanoClock;
  private final Ration<String> forEvents;
  private final Ration<String> forReplies;

  /** A crowd is sent the same array, which spares each viewer the search. */
  private RecentEvents.@Nullable Event last;

  public Compressor(RecentEvents recent, LongSupplier nanoClock) {
    this.recent = recent;
    this.nanoClock = nanoClock;
    this.forEvents = new Ration<>(BYTES_A_SECOND, BYTES_AT_ONCE, nanoClock.getAsLong());
    this.forReplies = new Ration<>(BYTES_A_SECOND, BYTES_AT_ONCE, nanoClock.getAsLong());
  }

  /**
   * The blocks that end a compressed frame: this data and the closing bracket. Null if the frame is
   * to go plain.
   */
  @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
  public byte @Nullable [] endOfFrame(byte[] data, String project) {
    if (data.length < MIN_BYTES) return null;
    if (last == null || last.data != data) last = recent.of(data);
    byte[] deflated = last.deflated();
    if (deflated == null) {
      if (!tryTake(forEvents, project, data) && last.plainSends.incrementAndGet() < CROWD)
        return null;
      deflated = last.deflateOnce(this::deflate);
    }
    return deflated.length == 0 ? null : deflated;
  }

  /** For a client that takes gzip. The reply may stay as it is. */
  public HttpReply gzip(HttpReply reply, String project) {
    byte[] body = reply.body();
    if (body.length < MIN_BYTES || !tryTake(forReplies, project, body)) return reply;
    var zipped = new ByteArrayOutputStream(body.length / 3);
    try (var out = new QuickGzip(zipped)) {
      out.write(body);
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    }
    return new HttpReply(reply.status(), reply.headers(), zipped.toByteArray())
        .with("content-encoding: gzip\r\nvary: accept-encoding\r\n");
  }

  private boolean tryTake(Ration<String> ration, String project, byte[] bytes) {
    long nowNanos = nanoClock.getAsLong();
    if (!ration.allows(project, nowNanos)) return false;
    ration.take(project, bytes.length, nowNanos);
    return true;
  }

  private byte[] deflate(byte[] data) {
    byte[] out = new byte[data.length - data.length / 8];
    deflater.reset();
    deflater.setInput(data);
    int length = deflater.deflate(out);
    if (length == out.length) return NO_GAIN;
    deflater.setInput(FRAME_END);
    length += deflater.deflate(out, length, out.length - length, Deflater.SYNC_FLUSH);
    return length == out.length ? NO_GAIN : Arrays.copyOf(out, length - FLUSH_MARK_BYTES);
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(ByteArrayOutputStream to) throws IOException {
      super(to, 8192);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
