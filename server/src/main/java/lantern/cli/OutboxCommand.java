package lantern.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.Callable;
import lantern.config.ConfigException;
import lantern.outbox.Database;
import lantern.outbox.Relay;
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
final class OutboxCommand implements Callable<Void> {
  /** After this a row is read again, since it may have been replaced meanwhile. */
  private static final Duration RETRY_FOR = Duration.ofSeconds(10);

  /** Each home holds one round of rows at most, so this is only a backstop. */
  private static final long MAX_PENDING_BYTES = 1L << 30;

  @Option(
      names = "--database",
      paramLabel = "URL",
      defaultValue = "${env:DATABASE_URL:-}",
      description =
          "A postgres:// or JDBC URL. Default: $$DATABASE_URL, which is the place for one that"
              + " holds a password.")
  private String database = "";

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "Where it lists new boards, which a restored database may not know. One folder for each"
              + " database. Default: .lantern/outbox.")
  private Path data = Path.of(".lantern", "outbox");

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Read the token from here for each request, so that it can be renewed.")
  private @Nullable Path tokenFile;

  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Void call() throws GeneralSecurityException, IOException, InterruptedException {
    if (database.isEmpty()) throw new ConfigException("give --database, or set DATABASE_URL");
    var builder = client.publisher().timeout(RETRY_FOR).maxPendingBytes(MAX_PENDING_BYTES);
    if (tokenFile instanceof Path file) {
      read(file); // A missing file is reported now, and by name.
      builder.token(() -> read(file));
    }
    new Relay(new Database(database), builder, data).run();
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
