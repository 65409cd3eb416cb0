package lantern.node.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import lantern.replication.health.ProcessorUse;
import org.jspecify.annotations.Nullable;

/** This process's use of its processors, and what its host has lost. Only Linux counts waits. */
final class KernelCounts implements ProcessorUse {
  /** The unit of /proc/stat. */
  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final int processors = Runtime.getRuntime().availableProcessors();
  private final Count queued;
  private final Count stolenTicks;
  private final long hostProcessors;

  /**
   * @param proc where the kernel shows its counts
   */
  KernelCounts(Path proc) {
    queued = new Count(proc.resolve("thread-self/schedstat"), 1);
    stolenTicks = new Count(proc.resolve("stat"), 8);
    hostProcessors = stolenTicks.isKept ? countProcessors(stolenTicks.path) : 1;
  }

  private static long countProcessors(Path stat) {
    try (var lines = Files.lines(stat)) {
      return lines.filter(line -> line.matches("cpu\\d+ .*")).count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public int processors() {
    return processors;
  }

  @Override
  public long processNanos() {
    return system.getProcessCpuTime();
  }

  @Override
  public long coreThreadNanos() {
    return threads.getCurrentThreadCpuTime();
  }

  @Override
  public long queuedNanos() {
    return queued.read();
  }

  @Override
  public long stolenNanos() {
    return stolenTicks.read() * TICK_NANOS / hostProcessors;
  }

  /** One word of a file's first line. It is 0 on a system that has no such file. */
  private static final class Count {
    final Path path;
    final boolean isKept;
    private final int word;
    private final byte[] line = new byte[256];

    /**
     * The thread that reads it opens it, since it may be about that thread. It stays open, so that
     * it can be read while clients hold every file descriptor.
     */
    private @Nullable RandomAccessFile file;

    Count(Path path, int word) {
      this.path = path;
      this.isKept = Files.isReadable(path);
      this.word = word;
    }

    long read() {
      if (!isKept) return 0;
      try {
        if (file == null) file = new RandomAccessFile(path.toFile(), "r");
        file.seek(0);
        var text = new String(line, 0, file.read(line), US_ASCII);
        return Long.parseLong(text.replace("  ", " ").split(" ", word + 2)[word]);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
