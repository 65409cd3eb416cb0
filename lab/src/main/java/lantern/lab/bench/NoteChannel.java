package lantern.lab.bench;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** A connection that carries notes, each as its length and its JSON. Sending never waits. */
final class NoteChannel implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final int NOTE_MAX_BYTES = 1 << 30;

  private final Socket socket;
  private final DataInputStream in;
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("bench-channel").factory());

  NoteChannel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    this.in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** A failure closes the connection, so that no note arrives after one that is missing. */
  void send(Note note) {
    send(() -> note);
  }

  void send(Supplier<Note> maker) {
    sender.submit(
        () -> {
          try {
            Note note = maker.get();
            byte[] json = JSON.writeValueAsBytes(note);
            var framed = ByteBuffer.allocate(4 + json.length).putInt(json.length).put(json);
            socket.getOutputStream().write(framed.array());
            return note;
          } catch (Throwable failure) {
            socket.close();
            throw failure;
          }
        });
  }

  Note receive() throws IOException {
    int length = in.readInt();
    if (length < 0 || length > NOTE_MAX_BYTES) throw new IOException("not a bench process");
    return JSON.readValue(in.readNBytes(length), Note.class);
  }

  /** Discards all that comes until the other end closes. */
  void awaitClose() throws IOException {
    in.transferTo(OutputStream.nullOutputStream());
  }

  String otherHost() {
    return socket.getInetAddress().getHostAddress();
  }

  /** Sends what waits first. */
  @Override
  public void close() throws IOException {
    sender.close();
    socket.close();
  }
}
