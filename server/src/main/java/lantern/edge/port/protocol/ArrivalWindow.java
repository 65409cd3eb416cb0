package lantern.edge.port.protocol;

import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Pattern;
import lantern.edge.delivery.ErrorCode;

/**
 * When a publish may arrive, by this process's {@link WindowClock}. A network or a proxy can hold a
 * request until its sender has given it up and sent later events, or until its key is forgotten.
 */
public record ArrivalWindow(long fromMillis, long throughMillis) {
  private static final String HEADER = "lantern-window";
  private static final ArrivalWindow ANY_TIME = new ArrivalWindow(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final ArrivalWindow NEVER = new ArrivalWindow(1, 0);
  private static final Pattern FORM = Pattern.compile("(\\w{1,20}):(\\d{1,18})-(\\d{1,18})");

  public static ArrivalWindow of(HttpRequest request, WindowClock clock) {
    if (!request.headers().contains(HEADER)) return ANY_TIME;
    for (String part : RequestHeads.listOf(request, HEADER)) {
      if (!part.startsWith(clock.name + ":")) continue;
      var times = FORM.matcher(part);
      if (!times.matches()) break;
      return new ArrivalWindow(Long.parseLong(times.group(2)), Long.parseLong(times.group(3)));
    }
    return NEVER;
  }

  public boolean contains(long nowMillis) {
    return fromMillis <= nowMillis && nowMillis <= throughMillis;
  }

  /**
   * A sender that has yet to learn those gets no 503, which would have proxies ask every server and
   * count it as their failure.
   */
  public ErrorCode codeIfMissed() {
    return equals(NEVER) ? ErrorCode.BAD_REQUEST : ErrorCode.NOT_READY;
  }

  /** It gives the clock's name and time. */
  public HttpReply missedAt(WindowClock clock, long nowMillis) {
    var code = codeIfMissed();
    var json = new JsonWriter().open('{').member("clock", clock.name).member("clock_ms", nowMillis);
    String advice =
        "not stored: Lantern-Window must be CLOCK:FROM-THROUGH, and cover this clock and clock_ms";
    HttpReply.error(json, code, advice).close('}');
    return HttpReply.json(code.httpStatus(), json);
  }
}
