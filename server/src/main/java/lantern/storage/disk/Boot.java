package lantern.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * The kernel's present run, as it describes it now.
 *
 * @param atSeconds the time of day less the uptime, by the wall clock or the hardware clock,
 *     whichever is later. After a revert, NTP may take days to slew the wall clock right, but a
 *     hypervisor's hardware clock follows its host at once.
 */
public record Boot(long id, long atSeconds, Duration uptime) {
  private static final Duration LEAST_REVERT = Duration.ofSeconds(10);

  /** A machine that has just booted may still be setting its clock. */
  private static final Duration SETTLING = Duration.ofMinutes(5);

  /** Where it is read. Tests have their own. */
  interface Source {
    Boot read() throws IOException;
  }

  /** Empty on a machine that does not say. */
  public static OptionalLong currentId() {
    try {
      return OptionalLong.of(ofLinux().id);
    } catch (IOException notLinux) {
      return OptionalLong.empty();
    }
  }

  static Boot ofLinux() throws IOException {
    return read(Path.of("/"));
  }

  /** From the {@code proc} and {@code sys} file systems under a root. */
  static Boot read(Path root) throws IOException {
    String id = Files.readString(root.resolve("proc/sys/kernel/random/boot_id")).strip();
    String btime =
        Files.readAllLines(root.resolve("proc/stat")).stream()
            .filter(line -> line.startsWith("btime "))
            .findFirst()
            .orElseThrow(() -> new IOException("/proc/stat has no boot time"));
    // Read before the uptime, so that a pause between the two cannot make the boot seem later.
    long hardwareSeconds = hardwareClockSeconds(root);
    String uptime = Files.readString(root.resolve("proc/uptime"));
    long upSeconds = Long.parseLong(uptime.substring(0, uptime.indexOf('.')));
    return new Boot(
        UUID.fromString(id).getLeastSignificantBits(),
        Math.max(Long.parseLong(btime.substring("btime ".length())), hardwareSeconds - upSeconds),
        Duration.ofSeconds(upSeconds));
  }

  /** Zero on a machine that has none. */
  private static long hardwareClockSeconds(Path root) {
    try {
      return Long.parseLong(
          Files.readString(root.resolve("sys/class/rtc/rtc0/since_epoch")).strip());
    } catch (IOException absent) {
      return 0;
    }
  }

  /** A machine that goes back to a snapshot takes up its old uptime, and then the right time. */
  boolean showsRevertSince(long earlierAtSeconds) {
    return atSeconds - earlierAtSeconds > LEAST_REVERT.toSeconds()
        && uptime.compareTo(SETTLING) > 0;
  }
}
