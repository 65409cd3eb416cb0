package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.wire.HttpTransport;
import lantern.lab.bench.wire.Splitter;
import lantern.lab.bench.wire.WebSocketTransport;

/** NATS over its WebSocket port, where frames are only pieces of a stream. */
abstract sealed class NatsSession extends ViewerSession {
  private final WebSocketTransport socket = new WebSocketTransport(this, null);
  private final Splitter operations = new Operations();

  private NatsSession(CheckingViewer viewer, Backend backend) {
    super(viewer, backend);
  }

  @Override
  final HttpTransport transport() {
    return socket;
  }

  @Override
  final String path() {
    return "/";
  }

  /** A MSG operation, as its first line and its payload. */
  abstract void delivered(String line, byte[] bytes, int from, int to);

  @Override
  final void received(byte[] bytes, int from, int to) throws IOException {
    operations.accept(bytes, from, to);
  }

  final void say(String text) {
    socket.sendBinary(text.getBytes(US_ASCII));
  }

  /** Plain subscriptions, which keep nothing. */
  static final class Core extends NatsSession {
    Core(CheckingViewer viewer, Backend backend) {
      super(viewer, backend);
    }

    @Override
    void upgraded() {
      var text = new StringBuilder(PeerOutlet.Nats.CONNECT);
      for (CheckedTopic subscription : viewer.subscriptions) {
        int topic = subscription.topic;
        text.append("SUB ").append(viewer.crew.catalog.name(topic)).append(" " + topic + "\r\n");
      }
      say(text + "PING\r\n");
    }

    @Override
    void delivered(String line, byte[] bytes, int from, int to) {
      viewer.unnumberedEvent(bytes, from, to);
    }
  }

  /** JetStream's cheapest consumer: pushed, in one server's memory, and never acknowledged. */
  static final class OrderedConsumer extends NatsSession {
    private static final String REQUEST =
        """
        {"stream_name":"bench","config":{"deliver_subject":"%s.events","filter_subjects":[%s],
        "deliver_policy":"by_start_sequence","opt_start_seq":%d,"ack_policy":"none","max_deliver":1,
        "num_replicas":1,"mem_storage":true}}""";

    /** In {@code $JS.ACK.stream.consumer.deliveries.SEQUENCE.} and so on. */
    private static final int SEQUENCE_AT = 5;

    OrderedConsumer(CheckingViewer viewer, Backend backend) {
      super(viewer, backend);
    }

    @Override
    void upgraded() {
      String inbox = "_INBOX." + Long.toHexString(ThreadLocalRandom.current().nextLong());
      String subjects =
          viewer.subscriptions.stream()
              .map(it -> "\"bench." + viewer.crew.catalog.name(it.topic) + '"')
              .collect(joining(","));
      long held = viewer.lastMessageId == null ? 0 : Long.parseLong(viewer.lastMessageId);
      String request = REQUEST.formatted(inbox, subjects, held + 1);
      say(
          PeerOutlet.Nats.CONNECT
              + ("SUB " + inbox + " 1\r\nSUB " + inbox + ".events 2\r\n")
              + ("PUB $JS.API.CONSUMER.CREATE.bench " + inbox + " " + request.length() + "\r\n")
              + (request + "\r\n"));
    }

    /** Events can overtake the answer to the request. */
    @Override
    void delivered(String line, byte[] bytes, int from, int to) {
      int receiptAt = line.indexOf("$JS.ACK.");
      if (receiptAt < 0 && new String(bytes, from, to - from, US_ASCII).contains("\"error\"")) {
        close();
        return;
      }
      if (!viewer.subscribed()) viewer.confirmAll();
      if (receiptAt < 0) return;
      viewer.lastMessageId = line.substring(receiptAt).split("\\.", -1)[SEQUENCE_AT];
      viewer.unnumberedEvent(bytes, from, to);
    }
  }

  private final class Operations extends Splitter {
    @Override
    protected int take(byte[] bytes, int from, int to) {
      int next = indexOf('\n', bytes, from, to) + 1;
      if (next == 0) return from;
      String line = new String(bytes, from, next - from, US_ASCII).strip();
      if (line.equals("PING")) say("PONG\r\n");
      if (line.equals("PONG")) viewer.confirmAll();
      if (!line.startsWith("M")) return next;
      int end = next + Integer.parseInt(line, line.lastIndexOf(' ') + 1, line.length(), 10);
      if (end + 2 > to) return from;
      delivered(line, bytes, next, end);
      return end + 2;
    }
  }
}
