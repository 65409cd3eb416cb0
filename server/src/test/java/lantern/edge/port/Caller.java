package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.net.ssl.SSLSocket;

/**
 * A client that shows the bytes on the wire, and reads only when asked. In JSON given to it or
 * returned by it, a single quote stands for a double one.
 */
final class Caller implements AutoCloseable {
  record Response(int status, String head, byte[] bytes) {
    String body() {
      return text(bytes);
    }
  }

  record Message(int opcode, int reservedBits, byte[] payload) {}

  private final Socket socket;
  private DataInputStream in;

  Caller(Socket socket, InetSocketAddress address) throws IOException {
    this.socket = socket;
    socket.setReceiveBufferSize(64 * 1024);
    socket.setTcpNoDelay(true);
    if (!socket.isConnected()) socket.connect(address);
    socket.setSoTimeout(20_000);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  Caller write(String text) throws IOException {
    return write(text.replace('\'', '"').getBytes(UTF_8));
  }

  Caller request(String methodAndPath, String... headers) throws IOException {
    String lines = headers.length == 0 ? "" : String.join("\r\n", headers) + "\r\n";
    return write(methodAndPath + " HTTP/1.1\r\nHost: lantern\r\n" + lines + "\r\n");
  }

  Caller post(String body, String... headers) throws IOException {
    String lines = headers.length == 0 ? "" : "\r\n" + String.join("\r\n", headers);
    String length = "Content-Length: " + body.getBytes(UTF_8).length;
    return request("POST /v1/publish", length + lines).write(body);
  }

  /** Only without TLS. */
  void awaitUnread(int bytes) throws IOException, InterruptedException {
    while (in.available() < bytes) Thread.sleep(5);
  }

  void finishSending() throws IOException {
    socket.shutdownOutput();
  }

  Response response() throws IOException {
    int status = Integer.parseInt(line().substring(9, 12));
    var head = new StringBuilder();
    int length = 0;
    for (String line; !(line = line()).isEmpty(); head.append(line).append('\n')) {
      if (line.startsWith("content-length: ")) length = Integer.parseInt(line.substring(16));
    }
    if (head.indexOf("transfer-encoding: chunked") >= 0) in = new DataInputStream(new Chunks(in));
    return new Response(status, head.toString(), in.readNBytes(length));
  }

  /** A chunked body. It fails unless every length is exact and the last chunk comes. */
  private static final class Chunks extends InputStream {
    private final DataInputStream from;
    private ByteArrayInputStream chunk = new ByteArrayInputStream(new byte[0]);
    private boolean ended;

    Chunks(DataInputStream from) {
      this.from = from;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return hasMore() ? chunk.read(into, offset, length) : -1;
    }

    @Override
    public int read() throws IOException {
      return hasMore() ? chunk.read() : -1;
    }

    private boolean hasMore() throws IOException {
      if (chunk.available() == 0 && !ended) {
        chunk = new ByteArrayInputStream(from.readNBytes(Integer.parseInt(line(from), 16)));
        assertEquals("", line(from));
        ended = chunk.available() == 0;
      }
      return !ended;
    }
  }

  Caller expect(int status, String inBody) throws IOException {
    Response response = response();
    assertEquals(status, response.status, response.body());
    assertTrue(response.body().contains(inBody), response.body());
    return this;
  }

  String line() throws IOException {
    return line(in);
  }

  private static String line(InputStream in) throws IOException {
    var line = new ByteArrayOutputStream();
    for (int b; (b = in.read()) != '\n'; ) {
      if (b < 0) throw new EOFException();
      if (b != '\r') line.write(b);
    }
    return text(line.toByteArray());
  }

  /** All that is left, up to the end of the connection. */
  String rest() throws IOException {
    return text(in.readAllBytes());
  }

  /** With the sample key of RFC 6455, section 1.3. */
  Caller upgrade(String... headers) throws IOException {
    return upgradeAt("/v1/ws", headers);
  }

  Caller upgradeAt(String target, String... headers) throws IOException {
    handshake(target, headers);
    return this;
  }

  Response handshake(String target, String... headers) throws IOException {
    String handshake =
        "Connection: keep-alive, Upgrade\r\nUpgrade: WebSocket\r\nSec-WebSocket-Version: 13\r\n"
            + "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==";
    request("GET " + target, headers.length == 0 ? handshake : handshake + "\r\n" + headers[0]);
    Response response = response();
    assertEquals(101, response.status);
    assertTrue(response.head.contains("s3pPLMBiTxaQ9kYGzzhZRbK+xOo="));
    return response;
  }

  Caller say(String json) throws IOException {
    return frame(0x81, json.replace('\'', '"').getBytes(UTF_8));
  }

  /** Masked, with a key of zeros. */
  Caller frame(int firstByte, byte[] payload) throws IOException {
    return write(masked(firstByte, payload));
  }

  Caller write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  static byte[] masked(int firstByte, byte[] payload) {
    var frame = ByteBuffer.allocate(8 + payload.length).put((byte) firstByte);
    if (payload.length < 126) frame.put((byte) (0x80 | payload.length));
    else frame.put((byte) (0x80 | 126)).putShort((short) payload.length);
    frame.putInt(0).put(payload);
    return Arrays.copyOf(frame.array(), frame.position());
  }

  Message message() throws IOException {
    int first = in.readUnsignedByte();
    int length = in.readUnsignedByte();
    if (length == 126) length = in.readUnsignedShort();
    else if (length == 127) length = (int) in.readLong();
    return new Message(first & 0xf, first >> 4 & 7, in.readNBytes(length));
  }

  /** The next frame that is not a status, if it is text. */
  String event() throws IOException {
    String frame = text(message().payload);
    return frame.startsWith("{'type':'status'") ? event() : frame;
  }

  /** Over TLS 1.3, has both ends change their keys. */
  void updateKeys() throws IOException {
    ((SSLSocket) socket).startHandshake();
  }

  Caller expectFrame(String part) throws IOException {
    String frame = text(message().payload);
    assertTrue(frame.contains(part), frame);
    return this;
  }

  /** Returns the reason. */
  String expectClose(int code) throws IOException {
    Message close = message();
    assertEquals(8, close.opcode, text(close.payload));
    assertEquals(code, ByteBuffer.wrap(close.payload).getShort());
    assertEquals("", rest());
    close();
    return text(close.payload).substring(2);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static String text(byte[] bytes) {
    return new String(bytes, UTF_8).replace('"', '\'');
  }
}
