package lantern.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import lantern.access.Authority;
import lantern.config.Config.KeyFile;
import lantern.dev.Ports;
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
  private static final List<String> REPLICAS = List.of("a-1", "a-2", "b-1");

  private static final String CONFIG =
      """
      auth: {hmac_secret_file: jwt.key}
      client_tls: {cert: cert.pem, key: key.pem}
      peer_tls: {ca: ca.pem, cert: cert.pem, key: key.pem}
      regions:
        a:
          - {id: a-1, client: "%s", peer: "%s", admin: "%s"}
          - {id: a-2, client: "%s", peer: "%s", admin: "%s"}
        b:
          - {id: b-1, client: "%s", peer: "%s", admin: "%s"}
      """;

  private static final String WORKLOAD =
      """
      topics: 2000
      viewers: {count: 100, topics_each: 6, sse_share: 0.2, reconnects_per_s: 20, switches_per_s: 200}
      publish: {rate: 4000, array: 4, connections: 32}
      phases: [{name: training, seconds: 4}]
      settle_s: 5
      """;

  /** An empty folder to work in, which the launcher gives. */
  @Parameters(hidden = true)
  private Path dir = Path.of("");

  @Override
  public Void call() throws IOException, GeneralSecurityException {
    writeKeys();
    var ports = new Ports(0);
    var addresses = new ArrayList<String>();
    while (addresses.size() < 3 * REPLICAS.size() + 2) addresses.add("127.0.0.1:" + ports.free());
    String text = CONFIG.formatted(addresses.toArray());
    String config = write("lantern.yaml", text);
    for (String id : REPLICAS) {
      start("serve", "--config", config, "--replica", id, "--data", dir.resolve(id).toString());
    }
    String client = addresses.removeLast();
    String admin = addresses.removeLast();
    start("gateway", "--config", config, "--region", "a", "--client", client, "--admin", admin);

    // The generator is a process of its own, and takes the gateway for the first replica.
    String target = write("target.yaml", text.replace(addresses.getFirst(), client));
    String trust = dir.resolve("ca.pem").toString();
    int status =
        run("bench", write("workload.yaml", WORKLOAD), "--config", target, "--trust", trust);
    run("status", "--config", config);
    // The cache is written on the way out. Draining first would only take time.
    Runtime.getRuntime().halt(status);
    return null;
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

  /** These commands return only if they fail. */
  private static void start(String... arguments) {
    Thread.ofPlatform().daemon().start(() -> Runtime.getRuntime().halt(run(arguments)));
  }

  private static int run(String... arguments) {
    return Main.commandLine().execute(arguments);
  }
}
