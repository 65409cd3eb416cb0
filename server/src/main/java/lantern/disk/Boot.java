package lantern.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/**
 * The kernel's present run, as it describes it now.
 *
 * @param atSeconds the wall clock less the uptime. Only setting the wall clock moves it.
 */
record Boot(long id, long atSeconds, Duration uptime) {
  private static final Duration LEAST_REVERT = Duration.ofSeconds(10);

  /** A machine that has just booted may still be setting its clock. */
  private static final Duration SETTLING = Duration.ofMinutes(5);

  /** Where it is read. Tests have their own. */
  interface Source {
    Boot read() throws IOException;
  }

  static Boot ofLinux() throws IOException {
    var id = UUID.fromString(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
    String at =
        Files.readAllLines(Path.of("/proc/stat")).stream()
            .filter(line -> line.startsWith("btime "))
            .findFirst()
            .orElseThrow(() -> new IOException("/proc/stat has no boot time"));
    String uptime = Files.readString(Path.of("/proc/uptime"));
    return new Boot(
        id.getLeastSignificantBits(),
        Long.parseLong(at.substring("btime ".length())),
        Duration.ofSeconds(Long.parseLong(uptime.substring(0, uptime.indexOf('.')))));
  }

  /** A machine that goes back to a snapshot takes up its old uptime, and then the right time. */
  boolean showsRevertSince(long earlierAtSeconds) {
    return atSeconds - earlierAtSeconds > LEAST_REVERT.toSeconds()
        && uptime.compareTo(SETTLING) > 0;
  }
}
