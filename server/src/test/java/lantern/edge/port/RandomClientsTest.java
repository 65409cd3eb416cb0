package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lantern.edge.port.SmallHeapPorts.ANYTHING;
import static lantern.edge.port.SmallHeapPorts.LIMITED;
import static lantern.edge.port.SmallHeapPorts.PLAN;
import static lantern.edge.port.SmallHeapPorts.WIDE;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import lantern.base.config.HeapPlan.Budget;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Crowds of unhelpful clients, on both ports and a small heap. What they hold stays within the
 * budgets, and is all let go when they leave. {@code -DseedShift} draws other crowds.
 */
@Timeout(900)
class RandomClientsTest {
  private static final long SEED = 1 + Long.getLong("seedShift", 0);
  private static final int MIB = 1 << 20;
  private static final String TOKEN = "Authorization: Bearer ";

  /** For tables that have grown, and the records of connections that have ended. */
  private static final int KEPT_BYTES = 2 * MIB;

  /** The budgets that these clients can fill, the admin port's 5 MiB, and 8 KiB for a socket. */
  private static final long BUDGETS_BYTES =
      PLAN.bytes(Budget.INPUT)
          + PLAN.bytes(Budget.HALF_SENT_FRAMES)
          + PLAN.bytes(Budget.HISTORY_PAGES)
          + 5 * MIB
          + 800 * 8 * 1024;

  /** Each crowd is large enough to pass those budgets, were its memory not counted. */
  private enum Kind {
    COMPRESSED_AND_NEVER_READS(700),
    PLAIN_AND_NEVER_READS(150),
    ASKED_FOR_A_SIGN_OF_LIFE(200),
    HALF_A_MESSAGE(400),
    HALF_A_HEAD(400),
    HALF_A_BODY(200),
    ABANDONED_PUBLISH(500),
    ABANDONED_WAIT_FOR_HISTORY(300),
    UNREAD_HISTORY(150),
    UNREAD_STREAM(150),
    HALF_AN_ADMIN_HEAD(200),
    ADMIN_PIPELINE(200),
    ABANDONED_ADMIN_REQUEST(800),
    UNREAD_ADMIN_PAGE(200);

    final int crowd;

    Kind(int crowd) {
      this.crowd = crowd;
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private final Random random = new Random(SEED);
  private final List<Socket> sockets = new ArrayList<>();
  private final List<Caller> awaitingPing = new ArrayList<>();
  @TempDir Path folder;
  @AutoClose private SmallHeapPorts ports;

  @BeforeEach
  void start() throws IOException {
    ports = new SmallHeapPorts(folder);
  }

  @Test
  void theHeapStaysWithinItsBudgetsAndReturnsToWhereItBegan() throws Exception {
    var kinds = Arrays.asList(Kind.values());
    for (Kind kind : kinds) unlessDropped(() -> play(kind));
    leave();
    long firstBytes = settledBytes();
    Collections.shuffle(kinds, random);
    for (Kind most : kinds) {
      String scene = "seed %d, mostly %s: ".formatted(SEED, most);
      ports.stall();
      for (int i = 0; i < most.crowd; i++) {
        unlessDropped(() -> play(most));
        if (random.nextInt(10) == 0)
          unlessDropped(() -> play(kinds.get(random.nextInt(kinds.size()))));
      }
      unlessDropped(this::answerPingsWithHalfAMessage);
      long heldBytes = settledBytes() - firstBytes;
      assertTrue(heldBytes < BUDGETS_BYTES, scene + heldBytes + " bytes were held");

      leave();

      // A closed socket that was asked for a sign of life had a minute to answer.
      long keptBytes = ports.liveBytes() - firstBytes;
      for (int looks = 0; keptBytes > KEPT_BYTES && looks < 40; looks++) {
        Thread.sleep(250);
        keptBytes = ports.liveBytes() - firstBytes;
      }
      System.out.println(scene + heldBytes + " bytes were held, and " + keptBytes + " kept");
      assertTrue(keptBytes <= KEPT_BYTES, scene + keptBytes + " bytes were kept");
    }
    connect(ports.client).post("{'topic':'lisbon/a','data':1}", TOKEN + ANYTHING).expect(200, "");
    connect(ports.admin).request("GET /a").expect(200, "");
  }

  private void play(Kind kind) throws IOException {
    switch (kind) {
      case COMPRESSED_AND_NEVER_READS -> {
        // The first has no answer, and uses up the socket's turn.
        var packet = new ByteArrayOutputStream();
        String first = "{'type':'heartbeat','seconds':25,'seal':'','pad':'" + text(17_000) + "'}";
        packet.writeBytes(deflated(first));
        packet.writeBytes(repeat(deflated(echoed("€" + text(32_000))), 20));
        webSocket(CompressionTest.OFFER + "\r\n").write(packet.toByteArray());
      }
      case PLAIN_AND_NEVER_READS ->
          sendAside(webSocket(""), repeat(plain(echoed("€" + text(someOf(32_000)))), 30));
      case ASKED_FOR_A_SIGN_OF_LIFE -> {
        // The more it has been sent, the longer it has to answer.
        Caller socket = webSocket("");
        byte[] request = plain(echoed(text(32_000)));
        for (int i = 0; i < 12; i++) socket.write(request).message();
        awaitingPing.add(socket);
      }
      case HALF_A_MESSAGE -> webSocket("").frame(0x01, new byte[someOf(32_000)]);
      case HALF_A_HEAD -> connect(ports.client).write(halfAHead());
      case HALF_A_BODY -> {
        Caller caller = connect(ports.client);
        caller.request("POST /v1/publish", "Content-Length: 4000000", TOKEN + ANYTHING);
        sendAside(caller, new byte[someOf(500_000)]);
      }
      case ABANDONED_PUBLISH -> {
        String event = "{'topic':'lisbon/a','data':1}";
        String head = "Expect: 100-continue\r\nContent-Length: " + event.length();
        String token = TOKEN + (random.nextBoolean() ? WIDE : ANYTHING);
        String request = "POST /v1/publish HTTP/1.1\r\n" + head + "\r\n" + token + "\r\n\r\n";
        abandon(connect(ports.client).write(request + event));
      }
      case ABANDONED_WAIT_FOR_HISTORY -> {
        String read = "GET /v1/history?topic=lisbon/board&cursor=k3x9-99 HTTP/1.1\r\n";
        abandon(
            connect(ports.client)
                .write("GET / HTTP/1.1\r\n\r\n" + read + TOKEN + WIDE + "\r\n\r\n"));
      }
      case UNREAD_HISTORY ->
          connect(ports.client)
              .request("GET /v1/history?topic=lisbon/board&cursor=0", TOKEN + WIDE);
      case UNREAD_STREAM ->
          connect(ports.client).request("GET /v1/events?topic=lisbon/board&cursor=0", TOKEN + WIDE);
      case HALF_AN_ADMIN_HEAD -> connect(ports.admin).write(halfAHead());
      case ADMIN_PIPELINE ->
          sendAside(
              connect(ports.admin), repeat((largeHead("/slow") + "\r\n").getBytes(UTF_8), 16));
      case ABANDONED_ADMIN_REQUEST ->
          abandon(connect(ports.admin).write(largeHead("/slow") + "Expect: 100-continue\r\n\r\n"));
      case UNREAD_ADMIN_PAGE -> connect(ports.admin).write("GET /page HTTP/1.1\r\n\r\n".repeat(16));
    }
  }

  /** A refusal at the limit on topics has the port ping that user's other sockets. */
  private void answerPingsWithHalfAMessage() throws IOException {
    if (awaitingPing.isEmpty()) return;
    Caller newest = webSocket("");
    webSocket("").say("{'type':'subscribe','topic':'lisbon/board'}").message();
    while (newest.message().opcode() == 1) {}
    for (Caller socket : awaitingPing) unlessDropped(() -> socket.frame(0x01, new byte[32_000]));
    awaitingPing.clear();
  }

  /** The first line of an answer shows that the port has read the request. */
  private void abandon(Caller caller) throws IOException {
    caller.line();
    reset(sockets.removeLast());
  }

  private void leave() throws Exception {
    awaitingPing.clear();
    for (Socket socket : sockets) reset(socket);
    sockets.clear();
    ports.goOn();
    while (ports.clientSockets() > 0) Thread.sleep(20);
  }

  /** Once the ports have taken in what they will. Measuring too early can only miss a fault. */
  private long settledBytes() throws Exception {
    long most = ports.liveBytes();
    while (true) {
      Thread.sleep(200);
      long bytes = ports.liveBytes();
      if (bytes < most + MIB / 8) return Math.max(most, bytes);
      most = bytes;
    }
  }

  private String halfAHead() {
    return random.nextBoolean()
        ? largeHead("/")
        : "GET / HTTP/1.1\r\n" + "a:\r\n".repeat(someOf(15_000));
  }

  private String largeHead(String path) {
    return "GET %s?%s HTTP/1.1\r\nA: %s\r\n"
        .formatted(path, text(someOf(32_000)), text(someOf(32_000)));
  }

  private int someOf(int most) {
    return random.nextInt(most / 2, most);
  }

  private Caller webSocket(String headers) throws IOException {
    return connect(ports.client).upgrade(headers + TOKEN + LIMITED);
  }

  private Caller connect(InetSocketAddress address) throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    var caller = new Caller(socket, address);
    socket.setSoTimeout(120_000);
    return caller;
  }

  private static void reset(Socket socket) throws IOException {
    if (!socket.isClosed()) socket.setSoLinger(true, 0);
    socket.close();
  }

  /** The port may stop reading before the end. */
  private static void sendAside(Caller caller, byte[] bytes) {
    Thread.startVirtualThread(
        () -> {
          try {
            caller.write(bytes);
          } catch (IOException closed) {
            // By either end.
          }
        });
  }

  /** A port may drop any of these clients. If it has died, the next measurement says so. */
  private static void unlessDropped(Step step) throws IOException {
    try {
      step.run();
    } catch (SocketException | EOFException dropped) {
      // Its socket is closed with the others.
    }
  }

  /** The port answers with the same name. */
  private static String echoed(String topic) {
    return "{'type':'unsubscribe','topic':'" + topic + "'}";
  }

  private static byte[] plain(String json) {
    return Caller.masked(0x81, json.replace('\'', '"').getBytes(UTF_8));
  }

  private static byte[] deflated(String json) {
    return Caller.masked(0xc1, CompressionTest.deflate(json.replace('\'', '"')));
  }

  private static byte[] repeat(byte[] bytes, int times) {
    var all = new ByteArrayOutputStream();
    for (int i = 0; i < times; i++) all.writeBytes(bytes);
    return all.toByteArray();
  }

  private static String text(int length) {
    return "x".repeat(length);
  }
}
