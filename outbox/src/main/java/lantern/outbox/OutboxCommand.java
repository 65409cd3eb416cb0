package lantern.outbox;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Security;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import lantern.base.config.ConfigException;
import lantern.node.cli.ClientOptions;
import lantern.node.cli.Credentials;
import lantern.node.cli.Subcommand;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "outbox",
    description = {
      "Publish the rows of a PostgreSQL outbox, each once and in order.",
      "When the database or a home has lost history, it tells the boards' viewers to reload. Run"
          + " two or more, and stop any of them at any time.",
      Credentials.HELP
    },
    footer = {"%nFor example:", "  lantern outbox --database postgres://app@db.example/boards"})
public final class OutboxCommand implements Subcommand, Callable<Void> {
  /** After this a row is read again, since it may have been replaced meanwhile. */
  private static final Duration RETRY_FOR = Duration.ofSeconds(10);

  /** Each home holds one round of rows at most, so this is only a backstop. */
  private static final long MAX_PENDING_BYTES = 1L << 30;

  @Option(
      names = "--database",
      paramLabel = "URL",
      description =
          "A postgres:// or JDBC URL. Default: $$DATABASE_URL, which is the place for one that"
              + " holds a password.")
  private String database = "";

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "Heartbeats go to HOME/_outbox/NAME. It is the same for all relays of a database, and no"
              + " other database may use it. Default: the name in use, or at first the database's own.")
  private @Nullable String name;

  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      description = "Serve /healthz, /readyz and /metrics here.")
  private @Nullable InetSocketAddress admin;

  @Option(
      names = "--no-pulse",
      description =
          "Let pages be live though no backend calls lantern_pulse(). If the application then moves"
              + " to another database without its relays, open pages are live and wrong for up to"
              + " 11 minutes.")
  private boolean noPulse;

  /** Accepted and ignored, as older command lines have it. A relay keeps nothing on disk. */
  @SuppressWarnings("unused")
  @Option(names = "--data", hidden = true)
  private @Nullable Path data;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Read the token from here for each request, so that it can be renewed.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--home",
      paramLabel = "HOME=URL[,URL...]",
      description =
          "Publish that home's rows to these replicas, if those of --url do not serve it.")
  private Map<String, String> homes = new LinkedHashMap<>();

  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Void call() throws GeneralSecurityException, IOException, InterruptedException {
    // As an option's default, the variable would have its dollar signs expanded.
    if (database.isEmpty()) database = System.getenv().getOrDefault("DATABASE_URL", "");
    if (database.isEmpty()) throw new ConfigException("give --database, or set DATABASE_URL");
    if (name != null && !name.matches("[\\w.-]{1,64}")) {
      throw new ConfigException("--name: expected up to 64 letters, digits, dots, - and _");
    }
    // After a failover, the database's name leads to another server.
    Security.setProperty("networkaddress.cache.ttl", "1");
    var builder = client.publisher().timeout(RETRY_FOR).maxPendingBytes(MAX_PENDING_BYTES);
    homes.forEach(
        (home, urls) ->
            builder.home(
                home,
                Stream.of(urls.split(",", -1))
                    .map(url -> ClientOptions.checked("--home", url))
                    .toArray(String[]::new)));
    var permits = new Permits();
    permits.noting(System.getenv().getOrDefault("LANTERN_TOKEN", ""));
    if (tokenFile instanceof Path file) {
      read(file); // A missing file is reported now, and by name.
      builder.token(() -> permits.noting(read(file)));
    }
    var relay =
        new OutboxPoller(new Database(database), name, builder, permits, new Pulse(noPulse));
    if (admin != null) new OutboxAdmin(relay::report).listen(admin);
    relay.run();
    return null;
  }

  private static String read(Path file) {
    try {
      return Files.readString(file).replace("\uFEFF", "");
    } catch (IOException e) {
      throw new UncheckedIOException("--token-file: " + e, e);
    }
  }
}
