package lantern.edge.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class FossilDeltaTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Some share their first bytes, and some their last. */
  private static final List<String> CHARACTERS =
      List.of("a", "b", "\"", "\\", "n", "é", "è", "Ĩ", "李", "杏", "🙂", "🙃", "@", ",", ":", ";");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyEditIsRebuiltByteForByteFromAValidJsonString() throws IOException {
    for (int round = 0; round < 20_000; round++) {
      int kinds = random.nextInt(1, CHARACTERS.size() + 1);
      var text = characters(random.nextInt(300), kinds);
      byte[] base = String.join("", text).getBytes(UTF_8);
      for (int edits = random.nextInt(6); edits > 0; edits--) {
        int from = random.nextInt(text.size() + 1);
        var part = text.subList(from, Math.min(text.size(), from + random.nextInt(30)));
        var put = random.nextBoolean() ? new ArrayList<>(part) : characters(part.size(), kinds);
        part.clear();
        text.addAll(random.nextBoolean() ? from : random.nextInt(text.size() + 1), put);
      }
      byte[] target = String.join("", text).getBytes(UTF_8);

      byte[] delta = FossilDelta.between(base, target, 10_000);
      assertTrue(
          JSON.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(delta)).toString()).isTextual());
      assertArrayEquals(target, DeltaReader.apply(base, delta).orElseThrow());
      assertNull(FossilDelta.between(base, target, delta.length - 1));
    }
  }

  @Test
  void aDeltaIsSpeltAsFossilSpellsIt() {
    String rest = "\",\"note\":\"the same from here on\"}";
    byte[] base = ("{\"title\":\"a long enough title\",\"state\":\"open" + rest).getBytes(UTF_8);
    byte[] target = ("{\"title\":\"a long enough title\",\"state\":\"shut" + rest).getBytes(UTF_8);
    String delta = new String(FossilDelta.between(base, target, 100), UTF_8);
    assertEquals("\"1D\\nd@0,4:shutX@h,", delta.substring(0, delta.lastIndexOf(',') + 1));
  }

  @Test
  void rowsThatChangeCostAFewBytesEach() {
    var board = new Leaderboard(2700, 1);
    byte[] base = board.next();
    for (int i = 0; i < 99; i++) board.next();
    assertTrue(FossilDelta.between(base, board.next(), base.length).length < 100 * 50);
  }

  @Test
  void rowsThatMoveAreCopied() {
    String base = new String(new Leaderboard(200, 1).next(), UTF_8);
    var rows = new ArrayList<>(List.of(base.split("(?<=},)", -1)));
    Collections.shuffle(rows, random);
    byte[] target = String.join("", rows).getBytes(UTF_8);
    assertTrue(FossilDelta.between(base.getBytes(UTF_8), target, 20_000).length < 200 * 25);
  }

  private List<String> characters(int count, int kinds) {
    var text = new ArrayList<String>();
    while (text.size() < count) text.add(CHARACTERS.get(random.nextInt(kinds)));
    return text;
  }
}
