package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import lantern.base.config.ConfigException;
import lantern.base.topic.Feed;
import lantern.node.admin.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tail",
    description = {
      "Print topics' events as they arrive, one JSON object a line.",
      "It reconnects and resumes by itself. Resets, lag and errors go to standard error.",
      Credentials.HELP
    },
    footer = {
      "%nFor example:",
      "  lantern tail lisbon/demo --cursor 0 --url http://127.0.0.1:8501"
    })
final class TailCommand implements Callable<Integer> {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int SILENCE_MAX_MILLIS = 35_000;
  private static final Set<String> PASSING_ERRORS = Set.of("overloaded", "not_ready");

  /** An event is never parsed, since a replica accepts data that Jackson would refuse. */
  private static final String EVENT_START = "{\"type\":\"event\",";

  private record Frame(String type, @Nullable String error, @Nullable String message) {}

  @Parameters(
      paramLabel = "TOPIC",
      arity = "1..32",
      description =
          "Such as lisbon/acme/roadmap, or the feed 'lisbon/acme/*', which counts as eight.")
  private List<String> topics = new ArrayList<>();

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Start after this, one a topic with commas between; 0 is the first event.")
  private String cursors = "";

  @Option(names = "--count", paramLabel = "N", description = "Stop after this many events.")
  private long eventsLeft = Long.MAX_VALUE;

  @Mixin private ClientOptions client = new ClientOptions();

  private boolean everConnected;

  /** Streams that were left for a topic that was not ready, since it last stayed with one. */
  private int moves;

  @Override
  public Integer call() throws GeneralSecurityException, IOException, InterruptedException {
    if (cursors.equals("0")) {
      if (topics.stream().anyMatch(name -> Feed.parse(name).isPresent()))
        throw new ConfigException("a feed has no first event; give its cursor, or none");
      cursors = String.join(",", Collections.nCopies(topics.size(), "0"));
    }
    List<String> urls = client.urls();
    SSLContext tls = client.tls();
    for (int attempt = 0; ; attempt++) {
      String url = urls.get(attempt % urls.size());
      try (BufferedReader stream = open(url, tls)) {
        everConnected = true;
        OptionalInt exitCode = follow(stream, urls.size());
        if (exitCode.isPresent()) return exitCode.getAsInt();
      } catch (IOException e) {
        System.err.println(Terminal.oneLine("lantern: cannot read " + url + ": " + e));
        if (!everConnected && attempt + 1 == urls.size()) return 1;
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(200, 1000));
    }
  }

  /** Not the newer HTTP client, which cannot time out a stream that has gone silent. */
  private BufferedReader open(String url, SSLContext tls) throws IOException {
    String query = topics.stream().map(topic -> "topic=" + encode(topic)).collect(joining("&"));
    if (!cursors.isEmpty()) query += "&cursor=" + encode(cursors);
    var http = (HttpURLConnection) URI.create(url + "/v1/events?" + query).toURL().openConnection();
    if (http instanceof HttpsURLConnection https) https.setSSLSocketFactory(tls.getSocketFactory());
    http.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    http.setReadTimeout(SILENCE_MAX_MILLIS);
    http.setInstanceFollowRedirects(false);
    Credentials.given().ifPresent(jwt -> http.setRequestProperty("Authorization", "Bearer " + jwt));
    if (http.getResponseCode() != 200) {
      http.disconnect();
      throw new IOException("status " + http.getResponseCode() + "; is that a client port?");
    }
    return new BufferedReader(new InputStreamReader(http.getInputStream(), UTF_8));
  }

  /** Empty if the stream ended and should be opened again. */
  private OptionalInt follow(BufferedReader stream, int replicas) throws IOException {
    String data = "";
    String id = cursors;
    boolean stays = false;
    while (eventsLeft > 0) {
      String line = stream.readLine();
      if (line == null) return OptionalInt.empty();
      if (line.startsWith("data:")) data = line.substring("data:".length()).strip();
      if (line.startsWith("id:")) id = line.substring("id:".length()).strip();
      // Only a blank line shows that a frame arrived whole.
      if (!line.isEmpty() || data.isEmpty()) continue;
      if (data.startsWith(EVENT_START)) {
        EventLines.print(data);
        eventsLeft--;
      } else {
        Frame frame = Json.read(data.getBytes(UTF_8), Frame.class);
        if (frame.error() != null) {
          System.err.println(
              Terminal.oneLine("lantern: " + frame.error() + ": " + frame.message()));
          if (!PASSING_ERRORS.contains(frame.error())) return OptionalInt.of(1);
          // Once it has tried every replica, the topics that one can serve must go on.
          if (!stays && ++moves < replicas) return OptionalInt.empty();
          stays = true;
          moves = 0;
        } else if (!frame.type().equals("ping")) {
          System.err.println(Terminal.oneLine(data));
        }
      }
      cursors = id;
      data = "";
    }
    return OptionalInt.of(0);
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
