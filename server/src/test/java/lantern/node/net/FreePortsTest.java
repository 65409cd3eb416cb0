package lantern.node.net;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.config.ConfigException;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  @Test
  void aPortIsNotGivenAgainWhileItsTakerIsDown() {
    int port = FreePorts.reserve();

    assertThrows(
        ConfigException.class,
        () -> FreePorts.reserveOutside(other -> other != port && other != port + 10_000));
    assertTrue(FreePorts.isFree(port));
  }
}
