package lantern.node.admin;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The console's page, from the class path. The files hold no secret, so they need no token. */
public final class ConsoleFiles {
  private static final Pattern PATH = Pattern.compile("(?:/console/[\\w-]+|/client)\\.(\\w+)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private ConsoleFiles() {}

  /** Serves {@code /}, {@code /console/NAME} and {@code /client.js}. */
  public static Optional<AdminReply> find(String path) throws IOException {
    Matcher file = PATH.matcher(path.equals("/") ? "/console/index.html" : path);
    String type = file.matches() ? TYPES.get(file.group(1)) : null;
    if (type == null) return Optional.empty();
    try (InputStream in = ConsoleFiles.class.getResourceAsStream("/lantern" + file.group())) {
      return in == null
          ? Optional.empty()
          : Optional.of(new AdminReply(200, type, in.readAllBytes()));
    }
  }
}
