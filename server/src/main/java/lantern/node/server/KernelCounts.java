package lantern.node.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import lantern.replication.health.ProcessorUse;
import org.jspecify.annotations.Nullable;

/** This process's use of its processors, and what its host has lost. Only Linux counts waits. */
final class KernelCounts implements ProcessorUse {
  /** The unit of /proc/stat. */
  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final double processors;
  private final Count queued;
  private final Count stolenTicks;
  private final long hostProcessors;

  /**
   * @param root has the kernel's folders, proc and sys
   */
  KernelCounts(Path root) {
    var proc = root.resolve("proc");
    processors = Math.min(Runtime.getRuntime().availableProcessors(), quota(root));
    queued = new Count(proc.resolve("thread-self/schedstat"), 1);
    stolenTicks = new Count(proc.resolve("stat"), 8);
    hostProcessors =
        Math.max(1, lines(stolenTicks.path).filter(line -> line.matches("cpu\\d+ .*")).count());
  }

  /** The least of its control group and those above it, in processors. The JVM rounds that up. */
  private static double quota(Path root) {
    var top = root.resolve("sys/fs/cgroup");
    return lines(root.resolve("proc/self/cgroup"))
        .filter(line -> line.startsWith("0::/"))
        .map(line -> top.resolve(line.substring("0::/".length())))
        .flatMap(own -> Stream.iterate(own, group -> group.startsWith(top), Path::getParent))
        .flatMap(group -> lines(group.resolve("cpu.max")))
        .filter(line -> !line.startsWith("max"))
        .map(line -> line.split(" ", 2))
        .mapToDouble(micros -> Double.parseDouble(micros[0]) / Double.parseDouble(micros[1]))
        .min()
        .orElse(Double.MAX_VALUE);
  }

  private static Stream<String> lines(Path file) {
    try {
      return Files.isReadable(file)
          ? Files.readAllLines(file, ISO_8859_1).stream()
          : Stream.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public double processors() {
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
    private final boolean isKept;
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
        var text = new String(line, 0, file.read(line), ISO_8859_1);
        return Long.parseLong(text.replace("  ", " ").split(" ", word + 2)[word]);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
