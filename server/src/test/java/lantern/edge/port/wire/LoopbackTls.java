package lantern.edge.port.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.net.SocketFactory;
import lantern.base.access.Authority;
import lantern.base.config.Config.KeyFile;

/** A server's side of TLS for 127.0.0.1, and sockets that trust its certificate. */
public record LoopbackTls(SslContext server, SocketFactory sockets) {
  /** Leaves nothing in the folder. */
  public static LoopbackTls create(Path folder) throws IOException {
    var cert = new KeyFile(folder.resolve("cert"), "cert");
    var key = new KeyFile(folder.resolve("key"), "key");
    try {
      var root = Authority.create();
      Files.writeString(cert.path(), root.cert());
      Files.writeString(key.path(), root.key());
      var own = new Authority(cert, key).issue(List.of("127.0.0.1"));
      var server =
          SslContextBuilder.forServer(
                  new ByteArrayInputStream(own.cert().getBytes(UTF_8)),
                  new ByteArrayInputStream(own.key().getBytes(UTF_8)))
              .sslProvider(SslProvider.OPENSSL)
              .build();
      return new LoopbackTls(server, Authority.trusting(cert).getSocketFactory());
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    } finally {
      Files.delete(cert.path());
      Files.delete(key.path());
    }
  }
}
