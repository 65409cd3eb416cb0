package lantern.lab.bench.load;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.handler.ssl.SslContextBuilder;
import javax.net.ssl.SSLException;
import lantern.lab.bench.load.RunPlan.Backend;
import org.junit.jupiter.api.Test;

class ClientCredentialsTest {
  @Test
  void noTokenLeavesTheMachineInTheOpenUnlessTheNetworkIsCalledPrivate() throws SSLException {
    assertTrue(allowsOpenTls("127.0.0.1", false));
    assertTrue(allowsOpenTls("192.0.2.1", true));
    assertFalse(allowsOpenTls("192.0.2.1", false));
    assertFalse(allowsOpenTls("127.example", false));
  }

  private static boolean allowsOpenTls(String host, boolean privateNetwork) throws SSLException {
    return new ClientCredentials(null, SslContextBuilder.forClient().build(), privateNetwork)
        .allowsOpenTls(Backend.unchecked("lisbon", host, 443));
  }
}
