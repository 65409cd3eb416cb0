package lantern.node.cli;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import lantern.base.access.Authority;
import lantern.base.cluster.Layout;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.Config.KeyFile;
import lantern.node.net.FreePorts;
import lantern.node.server.GatewayServer;
import lantern.node.server.Server;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * The training run for the JDK's ahead-of-time cache, which the launcher starts. A small cluster
 * works in this one process, so that the JVM sees which classes and methods a real one needs.
 */
@Command(
    name = "prepare",
    description = {
      "Make replicas and gateways start fast.",
      "Run it once after installing or upgrading Lantern or the JDK. It runs a small cluster on loopback for some seconds, and keeps the JVM's ahead-of-time cache beside Lantern's jar."
    })
final class PrepareCommand implements Callable<Void> {
  private static final List<String> REPLICAS = List.of("a-1", "a-2", "a-3", "b-1");

  /** Region a stands in two columns, and one follower passes entries on to the other. */
  private static final Layout AS_IF_LARGE = new Layout(3, Integer.MAX_VALUE, 1, 3, 1);

  private static final String CONFIG =
      """
      cluster: training
      lanes: 4
      auth: {hmac_secret_file: jwt.key}
      client_tls: {cert: cert.pem, key: key.pem}
      peer_tls: {ca: ca.pem, cert: cert.pem, key: key.pem}
      regions:
        a:
          - {id: a-1, client: "%s", peer: "%s", admin: "%s"}
          - {id: a-2, client: "%s", peer: "%s", admin: "%s"}
          - {id: a-3, client: "%s", peer: "%s", admin: "%s"}
        b:
          - {id: b-1, client: "%s", peer: "%s", admin: "%s"}
      """;

  /**
   * The compiler leaves out what it has never seen happen, and starts again when it does. So this
   * has a little of all that comes with trouble: storms, full sockets, lag and large events.
   */
  private static final String WORKLOAD =
      """
      topics: 6000
      viewers: {count: %d, topics_each: 6, sse_share: 0.1, reconnects_per_s: 200, switches_per_s: 300, round_trip_s: 2, heartbeat_s: 1}
      publish: {rate: 4000, array: 8, linger_ms: 1, connections: 16}
      board: {viewers: 30, rate: 5}
      slow: {viewers: 8, topics: 2, rate: 100, replicas: 4}
      payloads:
        - {kind: edit, bytes: 360, weight: 979}
        - {kind: text, bytes: 1500, weight: 20}
        - {kind: blob, bytes: 30000, weight: 1}
      phases:
        - {name: start, seconds: 2, rate: 0.3}
        - {name: calm, seconds: 3}
        - {name: away, seconds: 2, away: 0.8, stall: true}
        - {name: return, seconds: 2, stall: true}
        - {name: away, seconds: 2, away: 0.8}
        - {name: return, seconds: 3}
      settle_s: 30
      """;

  /** An empty folder to work in, which the launcher gives. */
  @Parameters(hidden = true)
  private Path dir = Path.of("");

  @Override
  public Void call() throws IOException, GeneralSecurityException, InterruptedException {
    writeKeys();
    var addresses = new ArrayList<String>();
    while (addresses.size() < 3 * REPLICAS.size() + 2)
      addresses.add("127.0.0.1:" + FreePorts.reserve());
    String text = CONFIG.formatted(addresses.toArray());
    String config = write("lantern.yaml", text);
    Config large = Config.load(Path.of(config)).with(AS_IF_LARGE);
    for (String id : REPLICAS) {
      start(
          () ->
              Server.run(() -> large, new ReplicaId(id), dir.resolve(id), Optional.empty(), true));
    }
    String client = addresses.removeLast();
    String admin = addresses.removeLast();
    start(() -> GatewayServer.run(() -> large, large.region("a"), address(client), address(admin)));

    // The generator is a process of its own, and takes the gateway for the first replica.
    String target = write("target.yaml", text.replace(addresses.getFirst(), client));
    String trust = dir.resolve("ca.pem").toString();
    int status =
        launch(
            "bench",
            write("workload.yaml", WORKLOAD.formatted(viewers())),
            "--config",
            target,
            "--trust",
            trust);
    run("status", "--config", config);
    // The cache is written on the way out. Draining first would only take time.
    Runtime.getRuntime().halt(status);
    return null;
  }

  /** All the servers share this process's limit on open files, which may be as low as 1,024. */
  private static long viewers() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? Math.clamp(unix.getMaxFileDescriptorCount() / 16, 30, 400)
        : 400;
  }

  private void writeKeys() throws IOException, GeneralSecurityException {
    write("jwt.key", Authority.newSecret());
    var root = Authority.create();
    var authority =
        new Authority(
            new KeyFile(Path.of(write("ca.pem", root.cert())), "the authority"),
            new KeyFile(Path.of(write("ca.key", root.key())), "the authority"));
    var issued = authority.issue(List.of("127.0.0.1"));
    write("cert.pem", issued.cert());
    write("key.pem", issued.key());
  }

  private String write(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  private static InetSocketAddress address(String hostAndPort) {
    int port = Integer.parseInt(hostAndPort.substring(hostAndPort.indexOf(':') + 1));
    return new InetSocketAddress("127.0.0.1", port);
  }

  private interface Service {
    void run() throws IOException, InterruptedException;
  }

  /** These return only if they fail. */
  private static void start(Service service) {
    Runnable untilItFails =
        () -> {
          try {
            service.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            System.getLogger(PrepareCommand.class.getName())
                .log(System.Logger.Level.ERROR, "failed", e);
          }
          Runtime.getRuntime().halt(1);
        };
    Thread.ofPlatform().daemon().start(untilItFails);
  }

  /** The generator's classes are not on this class path, which must be that of a replica. */
  private static int launch(String... arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(System.getProperty("lantern.launcher")));
    command.addAll(List.of(arguments));
    var generator = new ProcessBuilder(command).inheritIO();
    // The operator's options are for replicas. The generator's own compiler would take a core.
    generator.environment().put("JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1");
    return generator.start().waitFor();
  }

  private static int run(String... arguments) {
    return Main.commandLine().execute(arguments);
  }
}
