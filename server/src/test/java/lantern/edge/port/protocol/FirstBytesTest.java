package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class FirstBytesTest {
  private static final String HTTP_1 = "0010000b000908687474702f312e31";
  private static final String HTTP_2_OR_1 = "0010000e000c02683208687474702f312e31";

  private static String hello(String firstCipher, String protocols) {
    String hex = "16030107000100" + "06fc0303" + "aa".repeat(32) + "20" + "aa".repeat(32) + "0002";
    return new String(HexFormat.of().parseHex(hex + firstCipher + "0100" + protocols), ISO_8859_1);
  }

  @Test
  void onlyABrowsersWebSocketIsToldUnderTls() {
    assertTrue(FirstBytes.areOfAWebSocket(hello("3a3a", HTTP_1)));
    assertFalse(FirstBytes.areOfAWebSocket(hello("8a8a", HTTP_2_OR_1)), "a page's fetch");
    assertFalse(FirstBytes.areOfAWebSocket(hello("1301", HTTP_1)), "a backend");
  }

  @Test
  void aHelloThatIsCutShortMayBeAPublishers() {
    String whole = hello("3a3a", HTTP_1);
    for (int length = 0; length < whole.length(); length++)
      assertFalse(FirstBytes.areOfAWebSocket(whole.substring(0, length)));
  }

  @Test
  void aPlainRequestShowsItsPath() {
    assertTrue(FirstBytes.areOfAWebSocket("GET /v1/ws?heartbeat=2 HTTP/1.1"));
    assertFalse(FirstBytes.areOfAWebSocket("POST /v1/publish HTTP/1.1"));
  }
}
