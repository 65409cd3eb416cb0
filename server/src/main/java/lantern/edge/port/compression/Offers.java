package lantern.edge.port.compression;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_EXTENSIONS;
import static lantern.edge.port.protocol.RequestHeads.listOf;

import io.netty.handler.codec.http.HttpRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Which compression a request says that its client can read. */
public final class Offers {
  private static final String EXTENSION = "permessage-deflate";

  /** No message refers to an earlier one, so all viewers can be sent the same bytes. */
  private static final String ACCEPTED =
      "Sec-WebSocket-Extensions: "
          + EXTENSION
          + "; server_no_context_takeover; client_no_context_takeover";

  private static final String ACCEPTED_LINE = ACCEPTED + "\r\n";
  private static final String FULL_WINDOW_LINE = ACCEPTED + "; server_max_window_bits=15\r\n";

  /** What browsers send. A storm brings these by the thousand, so they are not parsed. */
  private static final Set<String> USUAL_OFFERS =
      Set.of(EXTENSION, EXTENSION + "; client_max_window_bits");

  private static final Set<String> WINDOW_BITS =
      Set.of("8", "9", "10", "11", "12", "13", "14", "15");

  private static final Pattern GZIP =
      Pattern.compile("(?i)gzip(\\s*;\\s*q=(1(\\.0*)?|0\\.0*[1-9]\\d*))?");

  private Offers() {}

  /** The header line that accepts the first offer which can be met. Empty if none can. */
  public static String answerToDeflate(HttpRequest handshake) {
    if (USUAL_OFFERS.contains(handshake.headers().get(SEC_WEBSOCKET_EXTENSIONS, "")))
      return ACCEPTED_LINE;
    for (String offer : listOf(handshake, SEC_WEBSOCKET_EXTENSIONS)) {
      String answer = answerTo(offer.split(";", -1));
      if (!answer.isEmpty()) return answer;
    }
    return "";
  }

  public static boolean takesGzip(HttpRequest request) {
    return listOf(request, ACCEPT_ENCODING).stream().anyMatch(GZIP.asMatchPredicate());
  }

  /** RFC 7692, section 7.1. An event is deflated once for all, so a smaller window is declined. */
  private static String answerTo(String[] offer) {
    if (!offer[0].strip().equals(EXTENSION)) return "";
    var names = new HashSet<String>();
    for (int i = 1; i < offer.length; i++) {
      String[] parameter = offer[i].split("=", 2);
      String name = parameter[0].strip();
      String value = parameter.length == 1 ? null : parameter[1].strip().replace("\"", "");
      boolean canBeMet =
          switch (name) {
            case "server_no_context_takeover", "client_no_context_takeover" -> value == null;
            case "server_max_window_bits" -> "15".equals(value);
            case "client_max_window_bits" -> value == null || WINDOW_BITS.contains(value);
            default -> false;
          };
      if (!canBeMet || !names.add(name)) return "";
    }
    return names.contains("server_max_window_bits") ? FULL_WINDOW_LINE : ACCEPTED_LINE;
  }
}
