package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** If it and the decoder disagreed on where a request ends, a body could pass for a request. */
final class PlainPublishTest {
  private static final String LINE = "POST /v1/publish HTTP/1.1\r\n";

  @Test
  void findsAWholeRequestAndNoMore() {
    String request =
        LINE
            + "Authorization: "
            + "t".repeat(900)
            + "\r\nConnection: Keep-Alive\r\nContent-Length: 2\r\n\r\n{}";
    assertEquals(new PlainPublish(request.length(), "{}"), at(request + LINE));
    for (int cut = 0; cut < request.length(); cut++) assertNull(at(request.substring(0, cut)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "host: a",
        "content-length: +2",
        "content-length : 2",
        "content-length: 2\r\ncontent-length: 3",
        "content-length: 2\r\nTransfer-Encoding: chunked",
        "content-length: 2\r\n 0",
        "a: b\ncontent-length: 3\r\ncontent-length: 2",
        "content-length: 2\r\nconnection: close",
        "content-length: 2\r\norigin: https://a",
      })
  void leavesAnythingUnusualToTheDecoder(String headers) {
    assertNull(at(LINE + headers + "\r\n\r\n{}{}"));
  }

  @Test
  void agreesWithTheDecoderOnDamagedRequests() {
    var random = new SplittableRandom(1);
    int compared = 0;
    for (int i = 0; i < 20_000; i++) {
      var text = new StringBuilder(LINE + "host: a\r\ncontent-length: 12\r\nx: 1\r\n\r\n");
      for (int edits = random.nextInt(3); edits > 0; edits--) {
        int at = random.nextInt(LINE.length(), text.length());
        if (random.nextBoolean()) text.deleteCharAt(at);
        else text.insert(at, "\r\n \t:1c".charAt(random.nextInt(7)));
      }
      String request = text + "0123456789".repeat(3);
      if (!(at(request) instanceof PlainPublish plain)) continue;
      var decoder = new EmbeddedChannel(new HttpRequestDecoder(), new HttpObjectAggregator(999));
      decoder.writeInbound(Unpooled.copiedBuffer(request, ISO_8859_1));
      FullHttpRequest decoded = decoder.readInbound();
      if (decoded.decoderResult().isSuccess()) {
        assertEquals(decoded.content().toString(ISO_8859_1), plain.body(), request);
        compared++;
      }
      decoded.release();
      decoder.finishAndReleaseAll();
    }
    assertTrue(compared > 5000, compared + " compared");
  }

  private static PlainPublish at(String text) {
    return PlainPublish.at(Unpooled.copiedBuffer(text, ISO_8859_1));
  }
}
