package lantern.base.topic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FeedTest {
  @Test
  void aFeedIsOfAHomeOrAProject() {
    for (String name : List.of("lisbon/*", "lisbon/acme/*", "lisbon/" + "é".repeat(122) + "/*"))
      assertEquals(name, Feed.parse(name).orElseThrow().name());
    for (String name :
        List.of(
            "",
            "*",
            "/*",
            "lisbon",
            "lisbon//*",
            "a/b/c/*",
            "a/*/*",
            "*/*",
            "a/" + "x".repeat(250) + "/*")) assertEquals(Optional.empty(), Feed.parse(name), name);
  }

  @Test
  void onlyAReaderMayNameAPart() {
    var part = Topic.parseOrPart("lisbon/acme/*/7").orElseThrow();
    assertTrue(part.isPart());
    assertEquals(new Feed("lisbon/acme"), Feed.ofPart(part));
    assertEquals(Optional.empty(), Topic.parse(part.name()));
    assertFalse(Topic.parseOrPart("a/7").orElseThrow().isPart());
    for (String name : List.of("a/b/*/8", "a/b/*/07", "a/b/*/", "*/0", "a/b/c/*/0", "a/*/*/0", "0"))
      assertEquals(Optional.empty(), Topic.parseOrPart(name), name);
  }

  @Test
  void aPartSharesItsTopicsLaneAtEveryCountOfLanes() {
    for (int board = 0; board < 200; board++) {
      var topic = Topic.parse("lisbon/p" + board + "/board").orElseThrow();
      var part = new Feed(topic.project()).part(Feed.partNumberOf(topic));
      for (int lanes : new int[] {1, 2, 4, 8})
        assertEquals(topic.laneAmong(lanes), part.laneAmong(lanes));
    }
  }
}
