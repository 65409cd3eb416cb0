package lantern.node.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelCountsTest {
  @TempDir Path root;

  @Test
  void stolenTimeIsTheMeanOfAllTheHostsProcessors() throws IOException {
    writeStat(600);
    var counts = new KernelCounts(root);
    assertEquals(SECONDS.toNanos(3), counts.stolenNanos());

    writeStat(1000);

    assertEquals(SECONDS.toNanos(5), counts.stolenNanos());
  }

  @Test
  void theQueueIsTheSecondFigureOfTheThread() throws IOException {
    write("proc/thread-self/schedstat", "81 42 7\n");
    assertEquals(42, new KernelCounts(root).queuedNanos());
  }

  @Test
  void aSystemThatCountsNeitherHasLostNothing() {
    var counts = new KernelCounts(root);
    assertEquals(0, counts.stolenNanos());
    assertEquals(0, counts.queuedNanos());
  }

  @Test
  void aQuotaCountsToTheFraction() throws IOException {
    write("proc/self/cgroup", "0::/system.slice/lantern.service\n");
    write("sys/fs/cgroup/system.slice/lantern.service/cpu.max", "max 100000\n");
    assertEquals(Runtime.getRuntime().availableProcessors(), new KernelCounts(root).processors());

    write("sys/fs/cgroup/system.slice/cpu.max", "60000 100000\n");
    assertEquals(0.6, new KernelCounts(root).processors());
  }

  @Test
  void soDoesThatOfAContainer() throws IOException {
    write("proc/self/cgroup", "0::/\n");
    write("sys/fs/cgroup/cpu.max", "25000 50000\n");
    assertEquals(0.5, new KernelCounts(root).processors());
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), text);
  }

  private void writeStat(int stolenTicks) throws IOException {
    write(
        "proc/stat",
        """
        cpu  11 12 13 14 15 16 17 %1$d 19 20
        cpu0 11 12 13 14 15 16 17 0 19 20
        cpu1 0 0 0 0 0 0 0 %1$d 0 0
        intr 5 0 0
        """
            .formatted(stolenTicks));
  }
}
