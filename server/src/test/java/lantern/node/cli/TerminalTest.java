package lantern.node.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TerminalTest {
  private static final String RIGHT_TO_LEFT = Character.toString(0x202e);

  @Test
  void invisibleCharactersAreShownAsJsonEscapes() {
    assertEquals("a\\u202eb", Terminal.oneLine("a" + RIGHT_TO_LEFT + "b"));
    assertEquals("\\u200b", Terminal.oneLine(Character.toString(0x200b)));
    assertEquals("\\udb40\\udc41", Terminal.oneLine(Character.toString(0xe0041)));
    assertEquals("\\ud800", Terminal.oneLine(Character.toString(0xd800)));
  }

  @Test
  void visibleTextIsLeftAlone() {
    assertEquals("é 中 😀 $1 \\", Terminal.oneLine("é 中 😀 $1 \\"));
  }

  @Test
  void columnsLineUpAroundAnEscape() {
    assertEquals(
        "USER     SENT\n\\u202e   7",
        Terminal.table(List.of("USER", "SENT"), Stream.of(List.of(RIGHT_TO_LEFT, "7"))));
  }
}
