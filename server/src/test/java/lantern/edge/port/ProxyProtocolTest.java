package lantern.edge.port;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import lantern.Warnings;
import lantern.edge.port.wire.ProxyProtocol;
import lantern.edge.port.wire.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ProxyProtocolTest {
  @Test
  @Timeout(60)
  void theLogNamesAProxyHeaderOnce() throws IOException, InterruptedException {
    try (var port = new Port(Port.ROOMY, Transport.best(), true);
        var warnings = new Warnings(ProxyProtocol.class)) {
      for (int i = 0; i < 3; i++) {
        try (var socket = new Socket()) {
          socket.connect(port.gateway.address());
          socket.getOutputStream().write("PROXY TCP4 10.0.0.1 10.0.0.2 1 2\r\n".getBytes(US_ASCII));
          Port.await(() -> !warnings.messages.isEmpty());
        }
      }
      port.waitForEveryShard();

      assertEquals(1, warnings.messages.size());
      assertTrue(warnings.messages.getFirst().contains("PROXY protocol"));
    }
  }
}
