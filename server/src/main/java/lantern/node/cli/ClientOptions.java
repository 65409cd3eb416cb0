package lantern.node.cli;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import lantern.base.access.Authority;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.ConfigException;
import lantern.client.Publisher;
import lantern.node.admin.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How commands reach the client port. */
public final class ClientOptions {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration ANSWER_WITHIN = Duration.ofSeconds(10);

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:LANTERN_URL:-http://127.0.0.1:8101}",
      description =
          "A replica, or several to fail over between. Default: $$LANTERN_URL, or the first replica"
              + " of `lantern dev`.")
  private List<String> urls = new ArrayList<>();

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "Trust this PEM authority, in place of the system's.")
  private @Nullable Path ca;

  /** Without a final slash. */
  List<String> urls() {
    return urls.stream().map(url -> checked("--url", url)).toList();
  }

  /** A publisher to these replicas, with the token from the environment. */
  public Publisher.Builder publisher() throws GeneralSecurityException, IOException {

    var builder = Publisher.to(urls().toArray(String[]::new)).httpClient(http());
    Credentials.given().ifPresent(token -> builder.token(() -> token));
    return builder;
  }

  HttpClient http() throws GeneralSecurityException, IOException {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(CONNECT_TIMEOUT)
        .sslContext(tls())
        .build();
  }

  /** With the token from the environment. */
  static HttpResponse<String> post(HttpClient http, String url, Map<String, Object> body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(ANSWER_WITHIN)
            .POST(HttpRequest.BodyPublishers.ofString(Json.write(body)));
    Credentials.given().ifPresent(token -> request.header("Authorization", "Bearer " + token));
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  SSLContext tls() throws GeneralSecurityException, IOException {
    return ca == null ? SSLContext.getDefault() : Authority.trusting(new KeyFile(ca, "--ca"));
  }

  /** Without a final slash. */
  public static String checked(String option, String url) {
    var mistake =
        new ConfigException(option + ": expected http://HOST:PORT or https://HOST, not " + url);
    try {
      if (!url.matches("https?://[^?#]+") || URI.create(url).getHost() == null) throw mistake;
      return url.replaceFirst("/+$", "");
    } catch (IllegalArgumentException e) {
      throw mistake;
    }
  }
}
