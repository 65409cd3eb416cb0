package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.SplittableRandom;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReloadTurnsTest {
  private static Frame.Reset reset(long seq) {
    var topic = Topic.parse("lisbon/board").orElseThrow();
    return new Frame.Reset(
        topic, new Cursor(new Epoch(1), seq), Frame.Reason.REQUESTED, Epoch.NONE);
  }

  @Test
  void aLoneViewerNeverWaits() {
    var turns = new ReloadTurns(() -> 400, new SplittableRandom(1));
    for (int seq = 1; seq <= 1000; seq++)
      assertEquals(0, turns.waitMillis(reset(seq), seq * 100_000_000L));
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "400, 10"})
  void aThousandOnEachThreadAreSpreadEvenly(int threads, int overSeconds) {
    var turns = new ReloadTurns(() -> threads, new SplittableRandom(1));
    int[] loads = new int[10];
    for (int i = 0; i < 1000; i++) loads[(int) turns.waitMillis(reset(1), 0) / 1000]++;
    for (int second = 0; second < loads.length; second++)
      assertEquals(second < overSeconds ? 1000.0 / overSeconds : 0, loads[second], 30);
  }
}
