package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.Callable;
import lantern.base.config.ConfigException;
import lantern.base.topic.Feed;
import lantern.node.admin.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "feed",
    description = {
      "Turn a project's or a home's feed on or off. Repeating it is safe.",
      "`on` prints the feed's cursor. The token needs `publish` and `reset` over the feed.",
      Credentials.HELP
    },
    footer = {
      "%nFor example:",
      "  lantern feed on 'lisbon/acme/*'",
      "  lantern tail 'lisbon/acme/*'"
    })
final class FeedCommand implements Callable<Integer> {
  private static final String NO_FEEDS =
      "%s has no feeds. If it is a client port, it runs a release before 0.8.0: upgrade every replica and gateway, and then run `lantern upgrade finish`";

  private record Answer(
      @Nullable String cursor, @Nullable String error, @Nullable String message) {}

  @Parameters(index = "0", paramLabel = "on|off", description = "What the feed is to be.")
  private String state = "";

  @Parameters(
      index = "1",
      paramLabel = "FEED",
      description = "HOME/* or HOME/PROJECT/*, in quotes.")
  private String feed = "";

  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws GeneralSecurityException, IOException, InterruptedException {
    if (!state.matches("on|off")) throw new ConfigException("give on or off, and then the feed");
    if (Feed.parse(feed).isEmpty()) throw new ConfigException(Feed.RULE);
    try (HttpClient http = client.http()) {
      for (String url : client.urls()) {
        try {
          if (isSwitchedBy(http, url)) return 0;
        } catch (IOException e) {
          Terminal.complain("no answer from a client port at " + url + ": " + e);
        }
      }
    }
    return 1;
  }

  private boolean isSwitchedBy(HttpClient http, String url)
      throws IOException, InterruptedException {
    var body = Map.<String, Object>of("feed", feed, "on", state.equals("on"));
    var response = ClientOptions.post(http, url + "/v1/feeds", body);
    Answer answer = Json.read(response.body().getBytes(UTF_8), Answer.class);
    if ("not_found".equals(answer.error)) Terminal.complain(NO_FEEDS.formatted(url));
    else if (response.statusCode() != 200) Terminal.complain(answer.error + ": " + answer.message);
    else if (answer.cursor != null) System.out.println(Terminal.oneLine(answer.cursor));
    return response.statusCode() == 200;
  }
}
