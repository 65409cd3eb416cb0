package lantern.edge.port;

import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Pattern;
import lantern.edge.delivery.ErrorCode;

/**
 * When a publish may arrive, in Unix milliseconds. A network or a proxy can hold a request until
 * its sender has given it up and sent later events, or until its key is forgotten.
 */
record ArrivalWindow(long fromMillis, long throughMillis) {
  private static final ArrivalWindow ANY_TIME = new ArrivalWindow(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final Pattern FORM = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  static ArrivalWindow of(HttpRequest request) throws Refusal {
    String header = request.headers().get("lantern-window");
    if (header == null) return ANY_TIME;
    var times = FORM.matcher(header);
    if (!times.matches()) {
      throw Refusal.badRequest("Lantern-Window must be FROM-THROUGH, in Unix milliseconds");
    }
    return new ArrivalWindow(Long.parseLong(times.group(1)), Long.parseLong(times.group(2)));
  }

  boolean contains(long nowMillis) {
    return fromMillis <= nowMillis && nowMillis <= throughMillis;
  }

  /**
   * It gives this machine's time, so that a sender's own clock need not be right. {@code 0-0} only
   * asks for that, and a 503 would have proxies ask every server and count it as their failure.
   */
  Reply missedAt(long nowMillis) {
    var code = throughMillis == 0 ? ErrorCode.BAD_REQUEST : ErrorCode.NOT_READY;
    var json = new JsonWriter().open('{').member("clock_ms", nowMillis);
    String advice = "not stored: it came outside its Lantern-Window; set the next by clock_ms";
    Reply.error(json, code, advice).close('}');
    return Reply.json(code.httpStatus(), json);
  }
}
