package lantern.base.topic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class TopicTest {
  @Test
  void refusesWhatBreaksTheRule() {
    for (String name :
        List.of(
            "",
            "lisbon",
            "/a",
            "lisbon/",
            "a//b",
            "a/*",
            "a/b\n",
            "a/\u0085",
            "a/\ud800",
            "a/" + "é".repeat(127))) {
      assertTrue(Topic.parse(name).isEmpty(), name);
    }
  }

  @Test
  void takesAnyOtherTextUpTo255Bytes() {
    for (String name : List.of("a/b", "a/ <b>/..", "a/😀", "a/b" + "é".repeat(126))) {
      assertEquals("a", Topic.parse(name).orElseThrow().home().name());
    }
  }

  /** The digest picks the lane and is stored, so it may never change. */
  @Test
  void theDigestIsTheStartOfSha256() {
    var topic = Topic.parse("lisbon/acme/roadmap").orElseThrow();
    assertEquals(
        "9848298dd0270c31ac2554ac20d2a851",
        "%016x%016x".formatted(topic.digestHigh(), topic.digestLow()));
  }
}
