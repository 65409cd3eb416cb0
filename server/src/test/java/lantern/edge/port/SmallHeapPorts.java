package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lantern.base.access.Access;
import lantern.base.access.Grant;
import lantern.base.access.TokenLimits;
import lantern.base.admission.Outcome;
import lantern.base.config.HeapPlan;
import lantern.base.identity.TokenId;
import lantern.edge.port.limits.PortLimits;
import lantern.edge.port.wire.Transport;
import lantern.node.admin.Admin;
import lantern.node.admin.AdminReply;
import lantern.node.admin.Guard;

/**
 * Both ports, in a process of their own with the smallest heap that has a plan. Their publishes and
 * the admin port's {@code /slow} can be stalled, as by a core that is stuck.
 */
final class SmallHeapPorts implements AutoCloseable {
  static final int HEAP_BYTES = 64 << 20;
  static final HeapPlan PLAN = HeapPlan.ofGateway(HEAP_BYTES, 2);

  /** Its token allows no topic. */
  static final String LIMITED = "limited";

  /** Its token lists thousands of topics, and is parsed anew each time. */
  static final String WIDE = "wide";

  static final String ANYTHING = "anything";

  private enum Order {
    STALL,
    GO_ON,
    MEASURE,
    COUNT_SOCKETS
  }

  private static volatile CompletableFuture<Void> stall = CompletableFuture.completedFuture(null);

  final InetSocketAddress client;
  final InetSocketAddress admin;
  private final Process process;
  private final BufferedReader answers;
  private final PrintWriter orders;

  SmallHeapPorts(Path folder) throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_BYTES,
                "-XX:+UseSerialGC",
                "-XX:MarkSweepAlwaysCompactCount=1",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseCompactObjectHeaders",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2",
                "-Dio.netty.leakDetection.level=disabled",
                "-Djava.io.tmpdir=" + folder,
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapPorts.class.getName())
            .redirectErrorStream(true)
            .start();
    answers = process.inputReader();
    orders = new PrintWriter(process.outputWriter(), true);
    client = loopback((int) answer());
    admin = loopback((int) answer());
  }

  void stall() throws IOException {
    ask(Order.STALL);
  }

  void goOn() throws IOException {
    ask(Order.GO_ON);
  }

  long liveBytes() throws IOException {
    return ask(Order.MEASURE);
  }

  long clientSockets() throws IOException {
    return ask(Order.COUNT_SOCKETS);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private long ask(Order order) throws IOException {
    orders.println(order);
    return answer();
  }

  /** It fails the test if the process has ended, or has logged a fault. */
  private long answer() throws IOException {
    var said = new StringBuilder();
    for (String line; (line = answers.readLine()) != null; said.append(line).append('\n')) {
      if (!line.matches("[0-9]+")) continue;
      if (said.indexOf("\tat ") >= 0) break;
      return Long.parseLong(line);
    }
    throw new AssertionError("the ports' process failed:\n" + said);
  }

  public static void main(String[] args) throws IOException {
    var page = new AdminReply(200, "text/plain", new byte[400_000]);
    Guard.Router routes =
        (_, path, _) -> {
          if (path.equals("/slow")) stall.join();
          return Optional.of(path.equals("/page") ? page : AdminReply.text(200, "ok"));
        };
    try (var port = new Port(PortLimits.of(PLAN, 20_000, false), Transport.best());
        var admin = Admin.start(loopback(0), new Guard(Access.OFF, routes))) {
      furnish(port);
      System.out.println(port.gateway.address().getPort());
      System.out.println(admin.address().getPort());
      for (String order; (order = IO.readln()) != null; )
        System.out.println(obey(Order.valueOf(order), port));
    }
  }

  private static void furnish(Port port) {
    var all = List.of("*");
    var noTopics = new TokenLimits(LIMITED, 0, 0, 0);
    port.grants.put(ANYTHING, Grant.EVERYTHING);
    port.grants.put(
        LIMITED,
        new Grant(all, all, all, all, null, false, false, Long.MAX_VALUE, TokenId.NONE, noTopics));
    port.onTokenCheck =
        token -> {
          if (!token.equals(WIDE)) return;
          var topics = IntStream.range(0, 6000).mapToObj(i -> i == 0 ? "*" : "lisbon/" + i);
          port.grants.put(WIDE, new Grant(topics.toList(), all, false, Long.MAX_VALUE));
        };
    for (int i = 0; i < 8; i++) port.topics.publish(Port.BOARD, "7".repeat(60_000).getBytes(UTF_8));
    var stored = new Outcome.Stored(port.topics.head(Port.BOARD).orElseThrow(), false);
    port.publisher =
        (drafts, _, answer) -> {
          List<Outcome> outcomes = Collections.nCopies(drafts.size(), stored);
          var _ = stall.thenRun(() -> answer.accept(outcomes));
        };
  }

  private static long obey(Order order, Port port) {
    switch (order) {
      case STALL -> stall = new CompletableFuture<>();
      case GO_ON -> stall.complete(null);
      case COUNT_SOCKETS -> {
        return port.gateway.admission.sockets.count();
      }
      case MEASURE -> {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getCollectionUsage() != null)
            .mapToLong(pool -> pool.getCollectionUsage().getUsed())
            .sum();
      }
    }
    return 0;
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
