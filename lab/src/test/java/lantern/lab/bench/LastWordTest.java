package lantern.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import lantern.lab.bench.load.ClientCredentials;
import lantern.lab.bench.report.RunTimeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** A run has a verdict only if every tally of every load process has arrived. */
class LastWordTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** More than the kernel buffers, so that it can be written only to someone who reads. */
  private static final int UNREAD_MIB = 64;

  @Test
  void aProcessThatHangsUpWithoutItsByeFailsTheRun() throws Throwable {
    assertFailsTheRun(NoteChannel::close);
  }

  @Test
  void aByeAfterATallyThatCouldNotBeSentFailsTheRun() throws Throwable {
    assertFailsTheRun(
        process -> {
          process.send(
              () -> {
                throw new IllegalStateException("this tally cannot be packed");
              });
          process.send(new Note.Bye());
        });
  }

  @Test
  void aProcessReadsUntilTheConductorCloses() throws Exception {
    try (var threads = Executors.newCachedThreadPool();
        var listener = new ServerSocket(0, 1, LOOPBACK)) {
      var address = new InetSocketAddress(LOOPBACK, listener.getLocalPort());
      var process =
          threads.submit(
              () -> {
                LoadProcess.work(address, null, List.of(), ClientCredentials.NONE);
                return true;
              });
      Socket socket = listener.accept();
      try (var conductor = new NoteChannel(socket)) {
        answerPingsUntil(Note.Hello.class, conductor);
        conductor.send(new Note.Bye());
        answerPingsUntil(Note.Bye.class, conductor);

        // These stand for pongs that are still on their way to a far process.
        for (int i = 0; i < UNREAD_MIB; i++) socket.getOutputStream().write(new byte[1 << 20]);
        socket.shutdownOutput();
        assertEquals(-1, socket.getInputStream().read(), "a close, and no reset");
      }
      assertTrue(process.get());
    }
  }

  private static void answerPingsUntil(Class<? extends Note> last, NoteChannel channel)
      throws IOException {
    for (Note note = channel.receive(); !last.isInstance(note); note = channel.receive()) {
      if (note instanceof Note.Ping(long micros)) channel.send(new Note.Pong(micros, micros));
    }
  }

  private static void assertFailsTheRun(ThrowingConsumer<NoteChannel> ending) throws Throwable {
    var bind = new InetSocketAddress(LOOPBACK, 0);
    try (var processes = new LoadProcesses(bind, 1, () -> 0, new RunTimeline());
        var process = new NoteChannel(new Socket(LOOPBACK, processes.port()))) {
      ending.accept(process);
      var failure =
          assertThrows(
              IOException.class, () -> processes.collect(Note.Bye.class, Duration.ofMinutes(3)));
      String named = "a load process on " + LOOPBACK.getHostAddress();
      assertTrue(failure.toString().contains(named), failure.toString());
    }
  }
}
