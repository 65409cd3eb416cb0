package lantern.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lantern.lab.bench.report.RunTimeline.Usage;

/** The CPU time and memory of the server's processes, when they are on this machine. */
final class ServerUsage {
  private final List<ProcessHandle> processes;

  /** Takes in their children too, as they are now. */
  ServerUsage(List<Long> pids) {
    this.processes =
        pids.stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
            .toList();
  }

  Usage read() {
    Duration cpu = Duration.ZERO;
    long bytes = 0;
    for (ProcessHandle process : processes) {
      cpu = cpu.plus(process.info().totalCpuDuration().orElse(Duration.ZERO));
      bytes += memoryBytes(process.pid());
    }
    return new Usage(cpu.toMillis() / 1e3, bytes);
  }

  /** Resident pages that no file backs, so that neither code nor a mapped log is counted. */
  private static long memoryBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
          .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException gone) {
      return 0;
    }
  }
}
