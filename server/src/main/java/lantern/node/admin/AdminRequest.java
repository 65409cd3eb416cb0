package lantern.node.admin;

import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;

/**
 * A request on the admin port.
 *
 * @param body no more than its first {@link #BODY_MAX_BYTES}
 */
public record AdminRequest(String method, URI url, HttpHeaders headers, byte[] body) {
  static final int BODY_MAX_BYTES = 16 * 1024;

  /** As it was sent, with no escape undone. */
  String path() {
    return url.getRawPath() instanceof String path ? path : "";
  }
}
