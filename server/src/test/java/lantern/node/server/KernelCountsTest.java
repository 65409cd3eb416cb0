package lantern.node.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelCountsTest {
  @TempDir Path proc;

  @Test
  void stolenTimeIsTheMeanOfAllTheHostsProcessors() throws IOException {
    writeStat(600);
    var counts = new KernelCounts(proc);
    assertEquals(SECONDS.toNanos(3), counts.stolenNanos());

    writeStat(1000);

    assertEquals(SECONDS.toNanos(5), counts.stolenNanos());
  }

  @Test
  void theQueueIsTheSecondFigureOfTheThread() throws IOException {
    var thread = Files.createDirectory(proc.resolve("thread-self"));
    Files.writeString(thread.resolve("schedstat"), "81 42 7\n");
    assertEquals(42, new KernelCounts(proc).queuedNanos());
  }

  @Test
  void aSystemThatCountsNeitherHasLostNothing() {
    var counts = new KernelCounts(proc);
    assertEquals(0, counts.stolenNanos());
    assertEquals(0, counts.queuedNanos());
  }

  private void writeStat(int stolenTicks) throws IOException {
    Files.writeString(
        proc.resolve("stat"),
        """
        cpu  11 12 13 14 15 16 17 %1$d 19 20
        cpu0 11 12 13 14 15 16 17 0 19 20
        cpu1 0 0 0 0 0 0 0 %1$d 0 0
        intr 5 0 0
        """
            .formatted(stolenTicks));
  }
}
