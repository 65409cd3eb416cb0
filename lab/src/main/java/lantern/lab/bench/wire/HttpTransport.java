package lantern.lab.bench.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** One HTTP request, whose answer goes on as a stream of messages. */
public abstract class HttpTransport extends Splitter {
  /** The connection below, and the reader above. */
  public interface Ends {
    void send(byte[] bytes);

    /** The server has agreed to the request. */
    void opened();

    /** A WebSocket's frame, or a line of an event stream. */
    void message(byte[] bytes, int from, int to) throws IOException;

    void close();
  }

  final Ends ends;
  private boolean open;

  HttpTransport(Ends ends) {
    this.ends = ends;
  }

  /** Sends the request. */
  public abstract void request(String host, String path);

  /** Tells the server that the viewer leaves, if the transport has a way to. */
  public void sayGoodbye() {}

  /** Whether the server agreed. The headers' names are in lower case. */
  abstract boolean agreed(String status, Map<String, String> headers);

  /** As {@link #take}, for what follows the headers. */
  abstract int takeBody(byte[] bytes, int from, int to) throws IOException;

  final boolean isOpen() {
    return open;
  }

  final void get(String host, String path, String moreHeaders) {
    String request = "GET " + path + " HTTP/1.1\r\nhost: " + host + "\r\n" + moreHeaders + "\r\n";
    ends.send(request.getBytes(ISO_8859_1));
  }

  @Override
  protected final int take(byte[] bytes, int from, int to) throws IOException {
    return open ? takeBody(bytes, from, to) : takeHead(bytes, from, to);
  }

  private int takeHead(byte[] bytes, int from, int to) throws IOException {
    String text = new String(bytes, from, to - from, ISO_8859_1);
    int length = text.indexOf("\r\n\r\n");
    if (length < 0) return from;
    String[] lines = text.substring(0, length).split("\n", -1);
    var headers = new HashMap<String, String>();
    for (int i = 1; i < lines.length; i++) {
      String[] parts = lines[i].split(":", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1].strip());
    }
    if (!agreed(lines[0].split(" ", 3)[1].strip(), headers)) throw new IOException(lines[0]);
    open = true;
    ends.opened();
    return from + length + "\r\n\r\n".length();
  }
}
