package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import lantern.base.config.Notation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayNameTest {
  @ParameterizedTest
  @CsvSource({
    "0.0.0.0:9400, 192.0.2.7, 192.0.2.7:9400",
    "[::]:9400, 2001:db8::7, [2001:db8::7]:9400",
    "127.0.0.1:9400, 192.0.2.7, 127.0.0.1:9400(192.0.2.7)",
    "localhost:9400, 192.0.2.7, localhost:9400(192.0.2.7)",
    "127.0.0.1:9400, 127.0.0.1, 127.0.0.1:9400",
    "127.0.0.2:9400, 192.0.2.7, 127.0.0.2:9400",
    "192.0.2.8:9400, 192.0.2.7, 192.0.2.8:9400"
  })
  void onlyAHostThatMachinesShareGivesWay(String admin, String outward, String name)
      throws IOException {
    var own = Optional.of(InetAddress.ofLiteral(outward));
    assertEquals(name, GatewayName.of(Notation.address(admin), () -> own));
  }

  @Test
  void theOutwardAddressIsThatOfTheRoute() {
    assertEquals(
        Optional.of(InetAddress.ofLiteral("127.0.0.1")),
        GatewayName.addressToward(List.of(Notation.address("127.0.0.1:7400"))));
  }
}
