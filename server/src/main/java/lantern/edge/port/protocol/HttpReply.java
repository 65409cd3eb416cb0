package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpResponseStatus;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.wire.ClientWire;

/**
 * An HTTP response.
 *
 * @param headers whole lines, never holding a client's text
 */
public record HttpReply(int status, String headers, byte[] body) {
  static final String JSON = "content-type: application/json\r\ncache-control: no-store\r\n";
  static final String RETRY_AFTER = "retry-after: 1\r\n";

  /** Tokens are never cookies, so a page that may call at all may read the answer. */
  public static final String CORS =
      "access-control-allow-origin: *\r\naccess-control-expose-headers: retry-after, lantern-seal\r\n";

  public static final HttpReply PREFLIGHT =
      new HttpReply(
          200,
          "access-control-allow-methods: GET, POST\r\n"
              + "access-control-allow-headers: authorization, content-type, last-event-id, *\r\n"
              + "access-control-max-age: 86400\r\n",
          new byte[0]);

  public static HttpReply json(int status, JsonWriter json) {
    String more =
        switch (status) {
          case 401 -> "www-authenticate: Bearer\r\n";
          case 429, 503 -> RETRY_AFTER;
          default -> "";
        };
    return new HttpReply(status, more.isEmpty() ? JSON : JSON + more, json.toBytes());
  }

  public static HttpReply of(Refusal refusal) {
    var json = error(new JsonWriter().open('{'), refusal.code(), refusal.advice());
    json.member("regions", refusal.regions()).close('}');
    return json(refusal.code().httpStatus(), json).with(refusal.headers());
  }

  public static JsonWriter error(JsonWriter json, ErrorCode code, String advice) {
    if (code == ErrorCode.TOKEN_LIMIT) {
      return error(json, ErrorCode.OVERLOADED, advice).member("limit", "token");
    }
    return json.member("error", code).member("message", advice);
  }

  public boolean isOverloaded() {
    return status == ErrorCode.OVERLOADED.httpStatus();
  }

  public HttpReply with(String headerLines) {
    return new HttpReply(status, headers + headerLines, body);
  }

  void writeTo(ClientWire wire, Exchange exchange) {
    var whole = exchange.seals.isEmpty() ? this : with(SealHeader.giving(exchange.seals));
    wire.put(whole.head(exchange.forPage, exchange.last).getBytes(ISO_8859_1));
    if (!exchange.withoutBody) wire.put(body);
  }

  /** All its bytes, for any client. */
  public byte[] asLastOnItsConnection() {
    return (head(true, true) + new String(body, ISO_8859_1)).getBytes(ISO_8859_1);
  }

  private String head(boolean forPage, boolean last) {
    return "HTTP/1.1 "
        + status
        + " "
        + HttpResponseStatus.valueOf(status).reasonPhrase()
        + "\r\n"
        + headers
        + (forPage ? CORS : "")
        + (last ? "connection: close\r\n" : "")
        + "content-length: "
        + body.length
        + "\r\n\r\n";
  }
}
