package lantern.lab.bench.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.util.Map;

/** Reads a response that never ends, in chunks or not, and hands on each of its lines. */
public final class EventStreamTransport extends HttpTransport {
  private final Splitter lines =
      new Splitter() {
        @Override
        protected int take(byte[] bytes, int from, int to) throws IOException {
          int end = indexOf('\n', bytes, from, to);
          if (end < 0) return from;
          ends.message(bytes, from, end > from && bytes[end - 1] == '\r' ? end - 1 : end);
          return end + 1;
        }
      };

  private long chunkLeftBytes;

  public EventStreamTransport(Ends ends) {
    super(ends);
  }

  @Override
  public void request(String host, String path) {
    get(host, path, "");
  }

  @Override
  boolean agreed(String status, Map<String, String> headers) {
    if (!"chunked".equalsIgnoreCase(headers.get("transfer-encoding")))
      chunkLeftBytes = Long.MAX_VALUE;
    return status.equals("200");
  }

  @Override
  int takeBody(byte[] bytes, int from, int to) throws IOException {
    if (chunkLeftBytes == 0) return takeChunkSize(bytes, from, to);
    int length = (int) Math.min(chunkLeftBytes, to - from);
    chunkLeftBytes -= length;
    lines.accept(bytes, from, from + length);
    return from + length;
  }

  /** Or the empty line that ends the chunk before it. */
  private int takeChunkSize(byte[] bytes, int from, int to) {
    int end = indexOf('\n', bytes, from, to);
    if (end < 0) return from;
    if (end - from > 1) {
      chunkLeftBytes =
          Long.parseUnsignedLong(new String(bytes, from, end - from - 1, US_ASCII), 16);
      if (chunkLeftBytes == 0) ends.close();
    }
    return end + 1;
  }
}
