package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A small publish in the plainest HTTP, found in a connection's bytes without decoding them. That
 * is enough to refuse it and step over it. Whatever is at all unusual is left to the decoder.
 *
 * @param bytes of the whole request
 * @param body with a character for each byte
 */
public record PlainPublish(int bytes, String body) {
  private static final String LINE = "POST /v1/publish HTTP/1.1\r\n";
  private static final String LENGTH = "content-length: ";
  private static final String KEEP_ALIVE = "connection: keep-alive\r";
  private static final int LENGTH_MAX_DIGITS = 4;

  /** Most heads are far shorter than the longest, and what is looked at has to be copied. */
  private static final int[] HEAD_MAX_BYTES = {256, 2048};

  /** They change where the request ends, or what its reply must say. */
  private static final List<String> UNUSUAL =
      List.of("transfer-encoding", "content-length", "connection", "expect", "origin", "upgrade");

  /** Null unless the buffer's readable bytes start with a whole one. It reads nothing off. */
  public static @Nullable PlainPublish at(ByteBuf in) {
    for (int maxBytes : HEAD_MAX_BYTES) {
      String text =
          in.toString(in.readerIndex(), Math.min(maxBytes, in.readableBytes()), ISO_8859_1);
      int lastLineEnd = text.startsWith(LINE) ? text.indexOf("\r\n\r\n") : -1;
      if (lastLineEnd < 0) continue;
      int head = lastLineEnd + 4;
      int body = bodyBytes(text, lastLineEnd);
      if (body < 0 || head + body > in.readableBytes()) return null;
      return new PlainPublish(head + body, in.toString(in.readerIndex() + head, body, ISO_8859_1));
    }
    return null;
  }

  /** Or -1, unless there is one length, and every line is a usual header that ends in CRLF. */
  private static int bodyBytes(String head, int lastLineEnd) {
    int length = -1;
    for (int line = LINE.length(), end; line < lastLineEnd; line = end + 2) {
      end = head.indexOf('\r', line);
      if (head.charAt(line) <= ' ' || head.indexOf('\n', line) != end + 1) return -1;
      if (length < 0 && has(head, line, LENGTH)) {
        length = number(head, line + LENGTH.length(), end);
        if (length < 0) return -1;
      } else if (!has(head, line, KEEP_ALIVE)) {
        for (String name : UNUSUAL) if (has(head, line, name)) return -1;
      }
    }
    return length;
  }

  /** In any case. The first letter settles it for most lines. */
  private static boolean has(String head, int at, String lowerCase) {
    return (head.charAt(at) | 0x20) == lowerCase.charAt(0)
        && head.regionMatches(true, at, lowerCase, 0, lowerCase.length());
  }

  private static int number(String text, int start, int end) {
    if (end <= start || end - start > LENGTH_MAX_DIGITS) return -1;
    for (int i = start; i < end; i++) if (text.charAt(i) < '0' || text.charAt(i) > '9') return -1;
    return Integer.parseInt(text, start, end, 10);
  }
}
