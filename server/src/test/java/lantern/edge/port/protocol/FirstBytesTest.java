package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class FirstBytesTest {
  private static final String HTTP_1 = "0010000b000908687474702f312e31";
  private static final String HTTP_2_OR_1 = "0010000e000c02683208687474702f312e31";

  private static final String DELEGATED = "0022000a00080403050306030203";

  private static String hello(String firstCipher, String extensions) {
    String hex = "16030107000100" + "06fc0303" + "aa".repeat(32) + "20" + "aa".repeat(32) + "0002";
    return new String(
        HexFormat.of().parseHex(hex + firstCipher + "0100ffff" + extensions), ISO_8859_1);
  }

  @Test
  void onlyABrowserIsToldUnderTls() {
    assertTrue(FirstBytes.areOfAViewer(hello("3a3a", HTTP_1)));
    assertTrue(FirstBytes.areOfAViewer(hello("8a8a", HTTP_2_OR_1)), "an event stream");
    assertTrue(FirstBytes.areOfAViewer(hello("1301", HTTP_2_OR_1 + DELEGATED)), "Firefox");
    assertFalse(FirstBytes.areOfAViewer(hello("1301", "ff010002" + "0022")), "only like it");
    assertFalse(FirstBytes.areOfAViewer(hello("1301", HTTP_1)), "a backend");
  }

  @Test
  void firefoxIsToldFromOtherBrowsers() {
    assertTrue(FirstBytes.areOfFirefox(hello("1301", HTTP_2_OR_1 + DELEGATED)));
    assertFalse(FirstBytes.areOfFirefox(hello("8a8a", HTTP_2_OR_1)));
    assertFalse(FirstBytes.areOfFirefox("GET /v1/events?topic=lisbon/a HTTP/1.1"));
  }

  @Test
  void aHelloThatIsCutShortMayBeAPublishers() {
    String whole = hello("1301", HTTP_1 + "0022");
    for (int length = 0; length < whole.length(); length++)
      assertFalse(FirstBytes.areOfAViewer(whole.substring(0, length)));
  }

  @Test
  void aPlainRequestShowsItsPath() {
    assertTrue(FirstBytes.areOfAViewer("GET /v1/ws?heartbeat=2 HTTP/1.1"));
    assertTrue(FirstBytes.areOfAViewer("GET /v1/events?topic=lisbon/a HTTP/1.1"));
    assertFalse(FirstBytes.areOfAViewer("POST /v1/publish HTTP/1.1"));
  }
}
