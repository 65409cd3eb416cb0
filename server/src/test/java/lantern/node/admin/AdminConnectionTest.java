package lantern.node.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import lantern.base.access.Access;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The admin port's HTTP, in front of routes that echo their request. */
class AdminConnectionTest {
  private static final String CHECK = "GET /readyz HTTP/1.1\r\n\r\n";

  private static final AdminReply LARGE = AdminReply.text(200, "x".repeat(20 << 20));

  private final BlockingQueue<String> routed = new LinkedBlockingQueue<>();
  private final Semaphore slowAnswers = new Semaphore(0);
  private final List<Socket> sockets = new ArrayList<>();
  private final Guard guard =
      new Guard(
          Access.OFF,
          new Guard.Router() {
            @Override
            public Optional<AdminReply> route(String method, String path, AdminRequest request) {
              routed.add(path);
              if (path.equals("/slow") || path.equals("/v1/topic"))
                slowAnswers.acquireUninterruptibly();
              if (path.equals("/large")) return Optional.of(LARGE);
              return Optional.of(AdminReply.text(200, path + ":" + request.body().length));
            }

            @Override
            public boolean isSurelyReady() {
              return true;
            }
          });
  private final Admin admin = Admin.start(new InetSocketAddress("127.0.0.1", 0), guard);

  AdminConnectionTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) socket.close();
    admin.close();
  }

  @Test
  void aSlowAnswerHoldsUpOnlyWhatFollowsItOnItsConnection() throws IOException {
    Socket first = send("GET /slow HTTP/1.1\r\n\r\n" + CHECK + "GET /last HTTP/1.1\r\n\r\n");
    first.shutdownOutput();

    assertEquals(List.of("ready"), bodies(send("GET /readyz HTTP/1.0\r\n\r\n")));
    slowAnswers.release();
    assertEquals(List.of("/slow:0", "ready", "/last:0"), bodies(first));
  }

  @Test
  void aLongPipelineIsAnsweredInPartAndThenClosed() throws IOException {
    Socket socket = send("GET /slow HTTP/1.1\r\n\r\n" + CHECK.repeat(30));
    bodies(send("GET /readyz HTTP/1.0\r\n\r\n"));
    slowAnswers.release();

    assertEquals(16, bodies(socket).size());
  }

  @Test
  void onlyTheStartOfALongBodyIsKept() throws IOException {
    Socket socket =
        send("POST /a HTTP/1.1\r\nContent-Length: 99999\r\nExpect: 100-continue\r\n\r\n");
    assertEquals("HTTP/1.1 100 Continue\r\n\r\n", text(socket.getInputStream().readNBytes(25)));

    socket.getOutputStream().write(new byte[99_999]);
    socket.getOutputStream().write("GET /b HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));

    assertEquals(List.of("/a:16384", "/b:0"), bodies(socket));
  }

  @Test
  void theAnswerToHeadHasNoBody() throws IOException {
    String answer = all(send("HEAD /readyz HTTP/1.0\r\n\r\n"));

    assertTrue(answer.startsWith("HTTP/1.1 200 ") && answer.endsWith("\r\n\r\n"), answer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"hello\r\n\r\n", "GET /%zz HTTP/1.0\r\n\r\n", "GET / HTTP/1.1\r\n:\r\n\r\n"})
  void aMalformedRequestGets400AndAClose(String request) throws IOException {
    assertTrue(all(send(request + CHECK)).matches("(?s)HTTP/1.1 400 [^{]*\\{[^}]*}\n"));
  }

  @Test
  void connectionsPastTheLimitAreClosedUntilAnotherEnds() throws IOException {
    for (int i = 0; i < 256; i++) assertEquals('H', send(CHECK).getInputStream().read());
    assertEquals("", all(send("")));

    sockets.getFirst().shutdownOutput();
    all(sockets.getFirst());

    assertEquals(List.of("ready"), bodies(send("GET /readyz HTTP/1.0\r\n\r\n")));
  }

  @Test
  void aHeadOfTooManyLinesIsRefusedBeforeItEnds() throws IOException {
    String answer = all(send("GET /a HTTP/1.1\r\n" + "a:\r\n".repeat(130)));

    assertTrue(answer.startsWith("HTTP/1.1 400 ") && answer.contains("128 at most"), answer);
  }

  @Test
  void halfSentHeadsPastTheBudgetCloseTheLongestSilent() throws IOException {
    String head = "GET /a HTTP/1.1\r\nExpect: 100-continue\r\nA: " + "x".repeat(30_000);
    for (int i = 0; i < 70; i++)
      send(head + "\r\nContent-Length: 1\r\n\r\n").getInputStream().readNBytes(25);

    assertEquals("", all(sockets.getFirst()));
    sockets.getLast().getOutputStream().write('x');
    sockets.getLast().shutdownOutput();
    assertEquals(List.of("/a:1"), bodies(sockets.getLast()));
  }

  /** The port reads every socket that is ready before it runs any task. */
  @Test
  void aConnectionThatIsShedHoldsNothingFromThatMoment() throws Exception {
    var loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var limits = new AdminLimits();
    try {
      var channel = new NioSocketChannel(SocketChannel.open(admin.address()));
      loop.register(channel).sync();
      String request = "POST /a HTTP/1.1\r\nContent-Length: 9\r\n\r\n123456789";
      Callable<List<Boolean>> holdsBeforeAndAfter =
          () -> {
            AdminConnection.install(channel, guard, limits);
            var connection = channel.pipeline().get(AdminConnection.class);
            String input = request.repeat(3) + request.substring(0, request.length() - 1);
            channel.pipeline().fireChannelRead(Unpooled.copiedBuffer(input, ISO_8859_1));
            boolean held = connection.heldBytes() > 0;
            connection.shed();
            return List.of(held, connection.heldBytes() > 0);
          };

      assertEquals(List.of(true, false), loop.submit(holdsBeforeAndAfter).get());
    } finally {
      limits.stop();
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/slow, /healthz",
    "/slow, /votez?non_voter=ok",
    "/v1/topic?topic=a, /healthz",
    "/v1/topic?topic=a, /v1/state"
  })
  void noCrowdHoldsUpAProbeAndNoDiskHoldsUpTheState(String slow, String quick) throws Exception {
    for (int i = 0; i < 100; i++)
      send("GET " + slow + " HTTP/1.1\r\nExpect: 100-continue\r\n\r\n")
          .getInputStream()
          .readNBytes(25);

    assertEquals(1, bodies(send("GET " + quick + " HTTP/1.0\r\n\r\n")).size());
    slowAnswers.release(100);
  }

  @Test
  void aRequestThatIsAbandonedWhileItWaitsIsNeverWorkedOn() throws Exception {
    for (int i = 0; i < 32; i++) send("GET /slow HTTP/1.1\r\n\r\n");
    for (int i = 0; i < 32; i++) routed.take();
    Socket abandoned = send("GET /abandoned HTTP/1.1\r\nExpect: 100-continue\r\n\r\n");
    abandoned.getInputStream().readNBytes(25);
    abandoned.setSoLinger(true, 0);
    abandoned.close();
    for (int i = 0; i < 2; i++)
      assertEquals(List.of("ready"), bodies(send("GET /readyz HTTP/1.0\r\n\r\n")));

    slowAnswers.release();

    assertEquals(List.of("/a:0"), bodies(send("GET /a HTTP/1.0\r\n\r\n")));
    assertEquals(List.of("/a"), List.copyOf(routed));
    slowAnswers.release(31);
  }

  @Test
  void unreadRepliesPastTheBudgetCloseTheOldestButNoneIsTooLarge() throws IOException {
    for (int i = 0; i < 3; i++) send("GET /large HTTP/1.0\r\n\r\n").getInputStream().read();
    bodies(send("GET /readyz HTTP/1.0\r\n\r\n"));

    assertTrue(all(sockets.get(0)).length() < LARGE.body().length);
    assertTrue(all(sockets.get(1)).length() > LARGE.body().length);
    assertTrue(all(sockets.get(2)).length() > LARGE.body().length);
  }

  @Test
  void anAddressThatIsTakenIsNamed() {
    var taken = assertThrows(BindException.class, () -> Admin.start(admin.address(), guard));

    assertTrue(taken.getMessage().contains(admin.address().getPort() + ": "), taken.getMessage());
  }

  private Socket send(String text) throws IOException {
    var socket = new Socket("127.0.0.1", admin.address().getPort());
    sockets.add(socket);
    socket.setSoTimeout(9000);
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return socket;
  }

  private static List<String> bodies(Socket socket) throws IOException {
    var lines = Pattern.compile("(?<=\r\n\r\n).+(?=\n)").matcher(all(socket));
    return lines.results().map(MatchResult::group).toList();
  }

  private static String all(Socket socket) throws IOException {
    return text(socket.getInputStream().readAllBytes());
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
