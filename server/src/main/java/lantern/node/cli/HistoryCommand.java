package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import lantern.base.config.ConfigException;
import lantern.base.config.Notation;
import lantern.edge.port.protocol.HistoryPage;
import lantern.edge.port.protocol.Refusal;
import lantern.node.admin.AdminError;
import lantern.node.admin.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = {
      "Print a topic's last events with their times, one JSON object a line.",
      Credentials.HELP
    },
    footer = {"%nFor example:", "  lantern history lisbon/acme/roadmap --since 5m"})
final class HistoryCommand implements Callable<Integer> {
  private static final int DEFAULT_LAST = 20;
  private static final Duration CURRENT_WITHIN = Duration.ofSeconds(2);

  /** For a whole page, which is about 512 KiB at most. */
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Parameters(paramLabel = "TOPIC", description = "Such as lisbon/acme/roadmap.")
  private String topic = "";

  @Option(
      names = "--last",
      paramLabel = "N",
      description = "How many, up to 1000. Default: 20, or all with --since.")
  private @Nullable Integer last;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Only those stored since then: a time such as 2027-01-08T10:02:00Z, or how long ago, such as 5m.")
  private @Nullable String since;

  @Mixin private ClientOptions client = new ClientOptions();

  /** The head may move on while the pages are read. */
  private long eventsLeft = Long.MAX_VALUE;

  @Override
  public Integer call() throws GeneralSecurityException, IOException, InterruptedException {
    String start = since == null ? "" : "&since=" + URLEncoder.encode(asTime(since), UTF_8);
    if (last != null || since == null) {
      eventsLeft = requireNonNullElse(last, DEFAULT_LAST);
      start += "&last=" + eventsLeft;
    }
    try (HttpClient http = client.http()) {
      var page = print(fetch(http, start));
      if (page.containsKey("truncated"))
        System.err.println(
            "lantern: earlier events have expired, or the topic was reset after them");
      long head = Long.parseLong(page.getOrDefault("head", "0"));
      var doubt = doubt(page);
      if (doubt.isPresent()) System.err.println("lantern: " + doubt.get());
      else if (head == 0) System.err.println("lantern: nothing has been published to this topic");
      while (page.get("cursor") instanceof String cursor
          && Long.parseLong(cursor.substring(cursor.indexOf('-') + 1)) < head
          && eventsLeft > 0) {
        page = print(fetch(http, "&cursor=" + URLEncoder.encode(cursor, UTF_8)));
      }
    }
    return 0;
  }

  /** Why a page may lack the topic's newest events, if it may. */
  private static Optional<String> doubt(Map<String, String> page) {
    String lag = page.getOrDefault("lag_ms", "");
    String advice = ", so it may lack the newest events; ask a replica of that home";
    if (!lag.matches("[0-9]+")) {
      return Optional.of("this replica has not heard the topic's home since it started" + advice);
    }
    long millis = Long.parseLong(lag);
    if (millis <= CURRENT_WITHIN.toMillis()) return Optional.empty();
    return Optional.of("this replica is " + millis / 1000 + " s behind the topic's home" + advice);
  }

  private static String asTime(String text) {
    if (!text.matches("[0-9.]+[a-z]+")) return text;
    try {
      return Instant.now().minus(Notation.duration(text)).toString();
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--since: " + e.getMessage());
    }
  }

  /** From the first replica that is current, or else from the first that can answer. */
  private HistoryPage fetch(HttpClient http, String start)
      throws IOException, InterruptedException {
    String failure = "";
    HistoryPage stale = null;
    for (String url : client.urls()) {
      var page =
          URI.create(
              url + "/v1/history?limit=1000&topic=" + URLEncoder.encode(topic, UTF_8) + start);
      var request = HttpRequest.newBuilder(page).timeout(TIMEOUT);
      Credentials.given().ifPresent(jwt -> request.header("Authorization", "Bearer " + jwt));
      try {
        var reply = send(http, request.build());
        if (reply.statusCode() == 200) {
          var read = HistoryPage.read(reply.body());
          if (doubt(read.fields()).isEmpty()) return read;
          if (stale == null) stale = read;
          continue;
        }
        var error = Json.read(reply.body(), AdminError.class);
        failure =
            reply.statusCode() == 404
                ? url + " is not a client port"
                : error.error() + ": " + error.message();
      } catch (IOException | Refusal e) {
        failure = "cannot read " + url + ": " + e;
      }
    }
    if (stale != null) return stale;
    throw new IOException(Terminal.oneLine(failure));
  }

  /** A request's own timeout ends with the headers. */
  private static HttpResponse<byte[]> send(HttpClient http, HttpRequest request)
      throws IOException, InterruptedException {
    var reply = http.sendAsync(request, BodyHandlers.ofByteArray());
    try {
      return reply.get(PAGE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException e) {
      reply.cancel(true);
      throw new IOException("its answer stopped part of the way", e);
    }
  }

  /** Prints a page's events byte for byte, and returns its other fields. */
  private Map<String, String> print(HistoryPage page) {
    for (String event : page.events()) {
      if (eventsLeft-- > 0) EventLines.print(event);
    }
    return page.fields();
  }
}
