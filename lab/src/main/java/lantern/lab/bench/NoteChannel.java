package lantern.lab.bench;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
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

  /** A failure shows at the reading end. */
  void send(Note note) {
    send(() -> note);
  }

  void send(Supplier<Note> maker) {
    sender.submit(
        () -> {
          Note note = maker.get();
          byte[] json = JSON.writeValueAsBytes(note);
          var framed = ByteBuffer.allocate(4 + json.length).putInt(json.length).put(json);
          socket.getOutputStream().write(framed.array());
          return note;
        });
  }

  Note receive() throws IOException {
    int length = in.readInt();
    if (length < 0 || length > NOTE_MAX_BYTES) throw new IOException("not a bench process");
    return JSON.readValue(in.readNBytes(length), Note.class);
  }

  /** Sends what waits first. */
  @Override
  public void close() throws IOException {
    sender.close();
    socket.close();
  }
}
