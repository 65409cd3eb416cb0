package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lantern.node.cli.Terminal.complain;

import java.io.IOException;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import lantern.base.config.ConfigException;
import lantern.node.admin.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "revoke",
    description = {
      "End a user's or a token's access in every region.",
      "It prints each home's answer, and fails unless all have stored it. It then says how to repeat it.",
      "Put a token from `lantern token --revoke` in LANTERN_TOKEN."
    },
    footer = {"%nFor example:", "  lantern revoke --sub u42"})
final class RevokeCommand implements Callable<Integer> {
  private record Answer(
      @Nullable Map<String, String> homes, @Nullable Long before, @Nullable String message) {}

  @Option(names = "--sub", paramLabel = "USER", description = "Void this user's present tokens.")
  private @Nullable String sub;

  @Option(names = "--jti", paramLabel = "ID", description = "Void the token with this jti.")
  private @Nullable String jti;

  @Option(
      names = "--before",
      paramLabel = "SECONDS",
      description =
          "With --sub: only tokens whose iat is under this. A fraction is rounded up."
              + " Default: the end of this second.")
  private @Nullable Double before;

  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws GeneralSecurityException, IOException, InterruptedException {
    if ((sub == null) == (jti == null)) throw new ConfigException("give either --sub or --jti");
    if (jti != null && before != null) throw new ConfigException("--before goes with --sub");
    var body = new LinkedHashMap<String, Object>();
    if (sub != null) body.put("sub", sub);
    if (jti != null) body.put("jti", jti);
    if (before != null) body.put("before", (long) Math.ceil(before));
    try (HttpClient http = client.http()) {
      for (String url : client.urls()) {
        try {
          if (revoke(http, url, body)) return 0;
        } catch (IOException e) {
          complain("no answer from a client port at " + url + ": " + e);
        }
      }
    }
    return 1;
  }

  /** A failed call leaves its {@code before} in the body, so that the next spares newer tokens. */
  private static boolean revoke(HttpClient http, String url, Map<String, Object> body)
      throws IOException, InterruptedException {
    var response = ClientOptions.post(http, url + "/v1/revoke", body);
    Answer answer = Json.read(response.body().getBytes(UTF_8), Answer.class);
    if (answer.homes == null) {
      complain(url + " answered " + response.statusCode() + ": " + answer.message);
      return false;
    }
    answer.homes.forEach(
        (home, result) -> System.out.println(Terminal.oneLine(home + ": " + result)));
    if (answer.homes.containsKey("*")) {
      complain(
          "the config file at " + url + " lacks a home that others list; see `lantern status`");
    } else if (answer.homes.containsValue("not_ready")) {
      complain("a home is not yet heard; see `lantern status`");
    }
    if (response.statusCode() == 200) return true;
    String advice = "not every home has stored it; run this again";
    if (answer.before != null) {
      body.put("before", answer.before);
      advice += " with --before " + answer.before + ", which spares the user's newer tokens";
    }
    complain(advice);
    return false;
  }
}
