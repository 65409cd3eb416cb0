package lantern.gateway;

import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;

/** Netty's TLS handler, which buffers each record until it is whole. */
final class Tls extends SslHandler {
  Tls(SSLEngine engine) {
    super(engine);
  }

  int heldBytes() {
    return internalBuffer().capacity();
  }
}
