package lantern.lab.bench.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A client of RFC 6455. It hands on each frame as it comes, without joining fragments. */
public final class WebSocketTransport extends HttpTransport {
  private static final String ACCEPT_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  private static final int CONTINUATION = 0;
  private static final int TEXT = 1;
  private static final int BINARY = 2;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;
  private static final int FINAL = 0x80;
  private static final int DEFLATED = 0x40;
  private static final int MASKED = 0x80;
  private static final int LENGTH_IN_TWO_BYTES = 126;
  private static final int LENGTH_IN_EIGHT_BYTES = 127;
  private static final int HEADER_MAX_BYTES = 14;
  private static final byte[] NORMAL_CLOSURE = {0x03, (byte) 0xe8, 'B', 'y', 'e'};

  /** As Chromium spells it. */
  private static final String DEFLATE_OFFER =
      "sec-websocket-extensions: permessage-deflate; client_max_window_bits\r\n";

  private final @Nullable String subprotocol;
  private boolean offersDeflate;
  private boolean deflates;
  private String key = "";

  public WebSocketTransport(Ends ends, @Nullable String subprotocol) {
    super(ends);
    this.subprotocol = subprotocol;
  }

  /** If the server accepts, every text that it sends is deflated, as a browser's is. */
  public static WebSocketTransport offeringDeflate(Ends ends) {
    var transport = new WebSocketTransport(ends, null);
    transport.offersDeflate = true;
    return transport;
  }

  @Override
  public void request(String host, String path) {
    byte[] nonce = new byte[16];
    ThreadLocalRandom.current().nextBytes(nonce);
    key = Base64.getEncoder().encodeToString(nonce);
    get(
        host,
        path,
        ("upgrade: websocket\r\nconnection: upgrade\r\nsec-websocket-key: " + key + "\r\n")
            + (subprotocol == null ? "" : "sec-websocket-protocol: " + subprotocol + "\r\n")
            + (offersDeflate ? DEFLATE_OFFER : "")
            + "sec-websocket-version: 13\r\n");
  }

  @Override
  boolean agreed(String status, Map<String, String> headers) {
    String extension = headers.get("sec-websocket-extensions");
    deflates = extension != null;
    if (extension != null && !(offersDeflate && takesOverNoContext(extension))) return false;
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-1").digest((key + ACCEPT_SUFFIX).getBytes(US_ASCII));
      return status.equals("101")
          && Base64.getEncoder().encodeToString(hash).equals(headers.get("sec-websocket-accept"));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-1", e);
    }
  }

  private static boolean takesOverNoContext(String extension) {
    return extension.contains("server_no_context_takeover")
        && extension.contains("client_no_context_takeover");
  }

  /** A frame for each, in one write. */
  public void sendTexts(List<String> texts) {
    var payloads = texts.stream().map(text -> text.getBytes(US_ASCII));
    if (deflates) payloads = payloads.map(MessageDeflate.OF_THREAD.get()::deflate);
    send(deflates ? DEFLATED | TEXT : TEXT, payloads.toArray(byte[][]::new));
  }

  public void sendBinary(byte[] payload) {
    send(BINARY, payload);
  }

  @Override
  public void sayGoodbye() {
    if (isOpen()) send(CLOSE, NORMAL_CLOSURE);
  }

  @Override
  int takeBody(byte[] bytes, int from, int to) throws IOException {
    if (to - from < 2) return from;
    int first = bytes[from] & 0xff;
    int second = bytes[from + 1] & 0xff;
    int lengthBytes = second == LENGTH_IN_TWO_BYTES ? 2 : second == LENGTH_IN_EIGHT_BYTES ? 8 : 0;
    int start = from + 2 + lengthBytes;
    if (start > to) return from;
    long length = lengthBytes == 0 ? second : number(bytes, from + 2, lengthBytes);
    if (second >= MASKED || length < 0) throw new IOException("a frame's header is wrong");
    if (length > to - start) return from;
    int end = start + (int) length;
    switch (first & ~FINAL) {
      case CONTINUATION, TEXT, BINARY -> ends.message(bytes, start, end);
      case DEFLATED | TEXT -> {
        if (!deflates) throw new IOException("a frame is deflated unasked");
        byte[] text = MessageDeflate.OF_THREAD.get().inflate(bytes, start, end);
        ends.message(text, 0, text.length);
      }
      case PING -> send(PONG, Arrays.copyOfRange(bytes, start, end));
      case PONG -> {}
      case CLOSE -> ends.close();
      default -> throw new IOException("a frame starts with " + first);
    }
    return end;
  }

  private void send(int opcode, byte[]... payloads) {
    int mostBytes = 0;
    for (byte[] payload : payloads) mostBytes += HEADER_MAX_BYTES + payload.length;
    var out = ByteBuffer.allocate(mostBytes);
    for (byte[] payload : payloads) {
      out.put((byte) (FINAL | opcode));
      if (payload.length < LENGTH_IN_TWO_BYTES) out.put((byte) (MASKED | payload.length));
      else if (payload.length <= Character.MAX_VALUE)
        out.put((byte) (MASKED | LENGTH_IN_TWO_BYTES)).putChar((char) payload.length);
      else out.put((byte) (MASKED | LENGTH_IN_EIGHT_BYTES)).putLong(payload.length);
      int mask = ThreadLocalRandom.current().nextInt();
      out.putInt(mask);
      for (byte plain : payload) {
        mask = Integer.rotateLeft(mask, Byte.SIZE);
        out.put((byte) (plain ^ mask));
      }
    }
    ends.send(Arrays.copyOf(out.array(), out.position()));
  }
}
