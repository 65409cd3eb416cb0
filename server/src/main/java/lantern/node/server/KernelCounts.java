package lantern.node.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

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

/** This process's use of its processors. */
final class KernelCounts implements ProcessorUse {
  /** Linux's figures for the thread that opens it. The second is its time in the run queue. */
  private static final Path SCHEDSTAT = Path.of("/proc/thread-self/schedstat");

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final int processors = Runtime.getRuntime().availableProcessors();
  private final boolean hasSchedstat = Files.isReadable(SCHEDSTAT);
  private final byte[] line = new byte[80];

  /** It stays open, so that it can be read while clients hold every file descriptor. */
  private @Nullable RandomAccessFile schedstat;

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
    if (!hasSchedstat) return 0;
    try {
      if (schedstat == null) schedstat = new RandomAccessFile(SCHEDSTAT.toFile(), "r");
      schedstat.seek(0);
      return Long.parseLong(new String(line, 0, schedstat.read(line), US_ASCII).split(" ", 3)[1]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
