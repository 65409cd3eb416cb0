package lantern.edge.port.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import lantern.edge.port.wire.ProxyProtocol;

/**
 * The decoder of both ports. Netty's own limits only the headers' bytes, and a tiny header costs 50
 * times its size.
 */
public final class RequestDecoder extends HttpRequestDecoder {
  public static final String LIMITS =
      "the URL is at most 32 KiB, and so are the headers, 128 at most";

  private static final int MAX_HEADERS = 128;
  private static final int HEADER_OVERHEAD_BYTES = 128;
  private static final HttpDecoderConfig DECODING =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(32 * 1024)
          .setMaxHeaderSize(32 * 1024)
          .setMaxChunkSize(64 * 1024);

  private final BooleanSupplier isHeldBack;
  private final Predicate<ByteBuf> skim;
  private int headers;

  private boolean inBody;

  /** Of the line and headers of the request that is being read. */
  private int headBytes;

  /** Of the chunk sizes, extensions and trailers read since a part of a body was last passed on. */
  private int framingBytes;

  /** The most that either of those has been. */
  private int largestTextBytes;

  public RequestDecoder() {
    this(() -> false, _ -> false);
  }

  /**
   * @param skim is offered each request first, and says whether it has taken it off the buffer
   */
  public RequestDecoder(BooleanSupplier isHeldBack, Predicate<ByteBuf> skim) {
    super(DECODING);
    this.isHeldBack = isHeldBack;
    this.skim = skim;
  }

  /** Of a head that is kept after it has been passed on. */
  public static int heapBytesOf(HttpRequest head) {
    int bytes = head.method().name().length() + head.uri().length();
    for (var lines = head.headers().iteratorCharSequence(); lines.hasNext(); ) {
      var line = lines.next();
      bytes += line.getKey().length() + line.getValue().length() + HEADER_OVERHEAD_BYTES;
    }
    return bytes;
  }

  /** Netty parses in a buffer that never shrinks, and copies each header and trailer out of it. */
  public int heldBytes() {
    int parsed = headBytes == 0 ? 0 : headBytes + framingBytes + headers * HEADER_OVERHEAD_BYTES;
    return internalBuffer().capacity() + 2 * largestTextBytes + parsed;
  }

  /** Whether bytes wait behind the request that was last passed on. */
  public boolean hasMore() {
    return internalBuffer().isReadable();
  }

  public boolean isMidRequest() {
    return headBytes > 0 || hasMore();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (isHeldBack.getAsBoolean() || (!inBody && headBytes == 0 && skim.test(in))) return;
    if (largestTextBytes == 0) ProxyProtocol.warnIfHeader(in);
    int before = in.readerIndex();
    super.decode(context, in, out);
    int textBytes = in.readerIndex() - before;
    for (int i = 0; i < out.size(); i++) {
      if (out.get(i) instanceof HttpContent part) textBytes -= part.content().readableBytes();
    }
    if (inBody) framingBytes += textBytes;
    else headBytes += textBytes;
    largestTextBytes = Math.max(largestTextBytes, Math.max(headBytes, framingBytes));
    if (out.isEmpty()) return;
    framingBytes = 0;
    inBody = !(out.getLast() instanceof LastHttpContent);
    if (!inBody) headBytes = 0;
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    headers = 0;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > MAX_HEADERS) throw new TooLongHttpHeaderException(LIMITS);
    return super.splitHeaderName(line, start, length);
  }
}
