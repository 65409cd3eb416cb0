package lantern.lab.bench.wire;

import java.io.IOException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** RFC 7692 with no context takeover, for all the WebSockets of one thread. */
final class MessageDeflate {
  static final ThreadLocal<MessageDeflate> OF_THREAD = ThreadLocal.withInitial(MessageDeflate::new);

  private static final byte[] FLUSH_MARK = {0, 0, -1, -1};

  /** It looks for no repeats, so it needs no reset, which would cost more than a request does. */
  private final Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);

  private final Inflater inflater = new Inflater(true);

  /** Twice the largest event. */
  private final byte[] scratch = new byte[512 << 10];

  // A crowd is sent the same bytes, which are inflated once.
  private byte[] lastMessage = {};
  private byte[] lastText = {};

  private MessageDeflate() {
    deflater.setStrategy(Deflater.HUFFMAN_ONLY);
    deflater.deflate(scratch); // A new strategy takes a call of its own.
  }

  byte[] deflate(byte[] text) {
    deflater.setInput(text);
    int length = deflater.deflate(scratch, 0, scratch.length, Deflater.SYNC_FLUSH);
    return Arrays.copyOf(scratch, length - FLUSH_MARK.length);
  }

  /** The caller must not change the result. */
  byte[] inflate(byte[] bytes, int from, int to) throws IOException {
    if (Arrays.equals(bytes, from, to, lastMessage, 0, lastMessage.length)) return lastText;
    try {
      inflater.reset();
      inflater.setInput(bytes, from, to - from);
      lastText = Arrays.copyOf(scratch, inflater.inflate(scratch));
    } catch (DataFormatException e) {
      throw new IOException("a frame is not deflate", e);
    }
    lastMessage = Arrays.copyOfRange(bytes, from, to);
    return lastText;
  }
}
