package lantern.edge.port.protocol;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;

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

  /**
   * The elements of a header that is a list. RFC 9110, sections 5.3 and 5.6.1: its lines are one
   * list, and empty elements count for nothing.
   */
  public static List<String> listOf(HttpRequest request, CharSequence name) {
    if (!request.headers().contains(name)) return List.of();
    var elements = new ArrayList<String>();
    for (String line : request.headers().getAll(name)) {
      for (String element : line.split(",", -1)) {
        if (!element.isBlank()) elements.add(element.strip());
      }
    }
    return elements;
  }

  public static boolean expectsContinue(HttpRequest request) {
    return request.protocolVersion().equals(HttpVersion.HTTP_1_1)
        && request.headers().containsValue(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, true);
  }

  public static boolean isReusable(HttpRequest request) {
    return request.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(request);
  }
}
