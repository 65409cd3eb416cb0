package lantern.edge.port.protocol;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;

/** What an HTTP request's line and headers ask for. */
public final class RequestHeads {
  private RequestHeads() {}

  public static void requireMethod(HttpRequest request, HttpMethod method) throws Refusal {
    if (!request.method().equals(method)) throw Refusal.wrongMethod(method.name());
  }

  public static void requireGetOrHead(HttpRequest request) throws Refusal {
    if (!isRead(request)) throw Refusal.wrongMethod("GET, HEAD");
  }

  public static boolean isRead(HttpRequest request) {
    return request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
  }

  /** RFC 9112, section 3.2.2: a target may also be a whole URL. */
  public static String pathOf(String target) {
    int end = target.indexOf('?') < 0 ? target.length() : target.indexOf('?');
    int scheme = target.startsWith("/") ? -1 : target.indexOf("://");
    int start = scheme < 0 ? 0 : target.indexOf('/', scheme + 3);
    return start < 0 || start > end ? "/" : target.substring(start, end);
  }

  public static boolean isReusable(HttpRequest request) {
    return request.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(request);
  }
}
