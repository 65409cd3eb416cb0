package lantern.node.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.PrintStream;
import java.nio.charset.CharacterCodingException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import lantern.base.config.ConfigException;
import lantern.base.config.Notation;
import lantern.client.Event;
import lantern.client.PublishException;
import lantern.client.Publisher;
import lantern.client.Receipt;
import lantern.node.admin.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "publish",
    description = {
      "Publish events, and print each one's number.",
      "Retries never store an event twice. It stops at the first event that fails.",
      Credentials.HELP
    },
    footer = {
      "%nFor example:",
      "  lantern publish lisbon/demo '{\"card\": 7}'",
      "  seq 100 | lantern publish lisbon/demo"
    })
final class PublishCommand implements Callable<Integer> {
  private static final Duration RETRY_FOR = Duration.ofSeconds(10);

  @Parameters(index = "0", paramLabel = "TOPIC", description = "Such as lisbon/acme/roadmap.")
  private String topic = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "JSON",
      description = "The data. Without it, each line of standard input is an event.")
  private @Nullable String json;

  @Option(names = "--key", paramLabel = "KEY", description = "Makes a second run store nothing.")
  private @Nullable String key;

  @Option(names = "--seq", paramLabel = "N", description = "Store it only as this number.")
  private @Nullable Long seq;

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      description = "Give it to watchers for this long, such as 7d, even once it has expired.")
  private @Nullable String keep;

  @Option(names = "--reset", description = "Send no data, and tell the topic's viewers to reload.")
  private boolean reset;

  @Option(
      names = "--writer",
      paramLabel = "NAME",
      description = "Own the topic as this writer. With --reset, take it over; '*' then frees it.")
  private @Nullable String writer;

  @Mixin private ClientOptions client = new ClientOptions();

  private final PrintStream out = new PrintStream(System.out, true, UTF_8);

  @Override
  public Integer call() throws GeneralSecurityException, IOException {
    if (reset && json != null) throw new ConfigException("--reset takes no data");
    if (!reset && json == null && (key != null || seq != null)) {
      throw new ConfigException("--key and --seq are for one event, given as an argument");
    }
    if (reset && keep != null) throw new ConfigException("--reset has no value to keep");
    Duration keepFor = keepFor();
    try (var publisher = client.publisher().timeout(RETRY_FOR).build()) {
      boolean stored;
      if (reset) stored = store(() -> publisher.reset(topic, key, seq, writer));
      else if (json instanceof String data)
        stored = store(() -> publisher.publish(new Event(topic, data, key, seq, writer, keepFor)));
      else stored = storeInput(publisher, keepFor);
      return stored ? 0 : 1;
    }
  }

  private @Nullable Duration keepFor() {
    try {
      return keep == null ? null : Notation.duration(keep);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--keep: " + e.getMessage());
    }
  }

  /** One at a time, so that nothing is stored after an event that failed. */
  private boolean storeInput(Publisher publisher, @Nullable Duration keepFor) throws IOException {
    // Each line is decoded by itself, so that a bad one does not fail those before it.
    var lines = new LineNumberReader(new InputStreamReader(System.in, ISO_8859_1));
    for (String bytes; (bytes = lines.readLine()) != null; ) {
      String line;
      try {
        line = UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
      } catch (CharacterCodingException e) {
        throw new IOException("line " + lines.getLineNumber() + " is not UTF-8", e);
      }
      var event = new Event(topic, line, null, null, writer, keepFor);
      if (!line.isBlank() && !store(() -> publisher.publish(event))) return false;
    }
    return true;
  }

  private boolean store(Supplier<CompletableFuture<Receipt>> publish) {
    try {
      out.println(Terminal.oneLine(Json.write(publish.get().join())));
      return true;
    } catch (CompletionException e) {
      return failed(e.getCause() == null ? e : e.getCause());
    } catch (IllegalArgumentException | PublishException e) {
      return failed(e);
    }
  }

  private static boolean failed(Throwable cause) {
    System.err.println(Terminal.oneLine("lantern: " + cause.getMessage()));
    return false;
  }
}
