package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More readers stall in the middle of large events than memory is allowed to hold events for. */
@Timeout(60)
class StalledReadersTest {
  private static final int READERS = 12;
  private static final int EVENTS = 20;
  private static final PortLimits TIGHT = limits(50_000, 600_000);

  static Stream<Arguments> ports() {
    return Stream.of(Transport.best(), Transport.NIO)
        .distinct()
        .flatMap(transport -> Stream.of(false, true).map(tls -> Arguments.of(transport, tls)));
  }

  @ParameterizedTest
  @MethodSource("ports")
  void noneIsDroppedAndEachGetsEveryByte(Transport transport, boolean tls) throws Exception {
    try (var port = new Port(TIGHT, transport, tls)) {
      List<Caller> readers = stall(port);
      for (int i = 0; i < READERS; i++) {
        for (int seq = 1; seq <= EVENTS; seq++) assertEquals(frame(i, seq), readers.get(i).event());
      }
      assertEquals(READERS, port.gateway.report().connections());
    }
  }

  /** Each event ends in a small write that may meet a full socket, and the next goes to disk. */
  @ParameterizedTest
  @MethodSource("ports")
  void slowReadersGetEachByteOnce(Transport transport, boolean tls) throws Exception {
    try (var port = new Port(limits(1 << 20, 25_000), transport, tls)) {
      String digits = data(0, 1);
      var events =
          IntStream.range(0, 100).mapToObj(i -> digits.substring(i, 20_600 + 18 * i)).toList();
      var readers = new ArrayList<Caller>();
      for (int i = 0; i < READERS; i++) {
        readers.add(follow(port, i));
        for (String event : events)
          port.topics.publish(topic(i), event.substring(i).getBytes(UTF_8));
      }
      for (int seq = 1; seq <= events.size(); seq++) {
        for (int i = 0; i < READERS; i++) {
          String ending = "'seq':%d,'data':%s}".formatted(seq, events.get(seq - 1).substring(i));
          assertTrue(readers.get(i).event().endsWith(ending), "event " + seq + " is garbled");
        }
      }
    }
  }

  /** TLS's own answers must take their turn among records that were sealed past the pipeline. */
  @Test
  void aReaderMayChangeItsKeysWhileRecordsWaitForIt() throws Exception {
    try (var port = new Port(TIGHT, Transport.best(), true)) {
      List<Caller> readers = stall(port);
      for (int i = 0; i < READERS; i++) {
        for (int seq = 1; seq <= EVENTS; seq++) {
          if (seq % 4 == 1) readers.get(i).updateKeys();
          assertEquals(frame(i, seq), readers.get(i).event());
        }
      }
    }
  }

  @Test
  void aFrameIsFinishedAfterItsEventHasExpiredAndThenComesAReset() throws Exception {
    try (var port = new Port(TIGHT, Transport.best())) {
      List<Caller> readers = stall(port);
      // One that only waits for the disk is a laggard too, but has begun no frame.
      for (Caller reader : readers) reader.awaitUnread(10_000);
      for (int i = 0; i < READERS; i++) {
        port.topics.jump(topic(i), 1);
        port.topics.expireAll(topic(i));
      }
      for (int i = 0; i < READERS; i++) {
        int seq = 1;
        String frame = readers.get(i).event();
        for (; frame.startsWith("{'type':'event'"); frame = readers.get(i).event()) {
          assertEquals(frame(i, seq++), frame);
        }
        assertTrue(seq > 1);
        assertTrue(frame.contains("'reason':'expired'"), frame);
      }
    }
  }

  /** With no disk to fall back on, they all survive only if they share. */
  @Test
  void readersStalledInTheSameEventsShareThem() throws Exception {
    try (var port = new Port(limits(1 << 20, 700_000), Transport.best())) {
      port.diskHasRoom = () -> false;
      var readers = new ArrayList<Caller>();
      for (int i = 0; i < 20; i++) readers.add(port.viewer());
      for (int i = 0; i < EVENTS; i++) port.topics.publish(Port.BOARD, new byte[256 * 1024]);
      Port.await(() -> port.gateway.report().laggards() == 20);
      for (Caller reader : readers) {
        for (int i = 0; i < EVENTS; i++) assertTrue(reader.event().length() > 256 * 1024);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifTheDiskFailsTooAReaderIsClosedRatherThanSentWrongBytes(boolean isFull) throws Exception {
    try (var port = new Port(TIGHT, Transport.best())) {
      if (isFull) port.diskHasRoom = () -> false;
      else Files.delete(port.folder);
      List<Caller> readers = stall(port);
      assertFalse(getsAllBeforeAClose(readers.getFirst(), 0));
      assertThrows(EOFException.class, readers.getFirst()::event);
      for (int i = 1; i < READERS; i++) getsAllBeforeAClose(readers.get(i), i);

      // Memory now has room, so the disk's failure is no cause to close one that stalls.
      Caller lone = followAndPublish(port, READERS);
      Port.await(() -> port.gateway.report().laggards() == 1);
      assertTrue(getsAllBeforeAClose(lone, READERS));
    }
  }

  /** Whatever it does get must be right. */
  private static boolean getsAllBeforeAClose(Caller caller, int reader) throws IOException {
    boolean isWhole = true;
    try {
      for (int seq = 1; seq <= EVENTS; seq++) {
        String frame = caller.event();
        assertTrue(isWhole && frame(reader, seq).startsWith(frame));
        isWhole = frame.equals(frame(reader, seq));
      }
      return isWhole;
    } catch (EOFException closed) {
      return false;
    }
  }

  /** The disk finishes no write until the small frame has arrived. */
  @Test
  void whileTheDiskIsBehindLargeFramesWaitAndSmallOnesDoNot() throws Exception {
    int count = 100;
    try (var port = new Port(TIGHT, Transport.best())) {
      var isWriting = new CompletableFuture<Void>();
      var hasRoom = new CompletableFuture<Boolean>();
      port.diskHasRoom =
          () -> {
            isWriting.complete(null);
            return hasRoom.join();
          };
      Caller viewer = port.viewer();
      var readers = new ArrayList<Caller>();
      for (int i = 0; i < count; i++) {
        readers.add(follow(port, i));
      }
      var events = IntStream.range(0, count).mapToObj(i -> data(i, 1).getBytes(UTF_8)).toList();
      try {
        for (int i = 0; i < count; i++) {
          for (int seq = 1; seq <= 3; seq++) port.topics.publish(topic(i), events.get(i));
        }
        Port.await(() -> isWriting.isDone() && port.gateway.report().laggards() == count);
        port.topics.publish(Port.BOARD, "1".getBytes(UTF_8));
        viewer.expectFrame("'data':1");
      } finally {
        hasRoom.complete(true);
      }
      for (int i = 0; i < count; i++) assertEquals(frame(i, 1), readers.get(i).event());
    }
  }

  private static PortLimits limits(int unsentBytes, int spillBytes) {
    return new PortLimits(
        1,
        1000,
        1000,
        1 << 20,
        1 << 20,
        1 << 20,
        unsentBytes,
        spillBytes,
        Port.ROOMY.tailsBytes(),
        Port.ROOMY.replayBytes(),
        1 << 20,
        Port.ROOMY.clientBytes(),
        1 << 20,
        Port.ROOMY.compressionBytes());
  }

  /** One after another, each on a topic of its own. */
  private static List<Caller> stall(Port port) throws IOException, InterruptedException {
    var readers = new ArrayList<Caller>();
    for (int i = 0; i < READERS; i++) {
      readers.add(followAndPublish(port, i));
      Port.await(() -> areAllStalled(port));
    }
    return readers;
  }

  private static Caller followAndPublish(Port port, int reader) throws IOException {
    Caller caller = follow(port, reader);
    for (int seq = 1; seq <= EVENTS; seq++) {
      port.topics.publish(topic(reader), data(reader, seq).getBytes(UTF_8));
    }
    return caller;
  }

  /** Where the disk fails, some may have been closed already. */
  private static boolean areAllStalled(Port port) {
    var report = port.gateway.report();
    return report.laggards() == report.connections();
  }

  private static Caller follow(Port port, int reader) throws IOException {
    String request = "{'type':'subscribe','topic':'" + topic(reader) + "'}";
    return port.webSocket().say(request).expectFrame("subscribed");
  }

  private static Topic topic(int reader) {
    return Topic.parse("lisbon/" + reader).orElseThrow();
  }

  private static String data(int reader, int seq) {
    var digits = new StringBuilder("1");
    new Random(reader * 1000L + seq)
        .ints(TopicEvent.MAX_DATA_BYTES - seq, 0, 10)
        .forEach(digits::append);
    return digits.toString();
  }

  private static String frame(int reader, int seq) {
    return "{'type':'event','topic':'%s','seq':%d,'data':%s}"
        .formatted(topic(reader), seq, data(reader, seq));
  }
}
