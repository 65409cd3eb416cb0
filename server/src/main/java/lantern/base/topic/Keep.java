package lantern.base.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;

/** The limits on kept values: events that watchers still get after they have expired. */
public final class Keep {
  public static final int MAX_SECONDS = (int) Duration.ofDays(30).toSeconds();
  public static final int MAX_DATA_BYTES = 4 << 10;

  /** Every region must hold what a home accepts, so this does not depend on any machine. */
  public static final long HOME_BYTES = 128 << 20;

  private static final int OVERHEAD_BYTES = 256;

  private Keep() {}

  /** The 16 bits that stand for a project beside its values, on disk too. */
  public static char tagOf(String project) {
    return Sha256.of(project.getBytes(UTF_8)).getChar();
  }

  /** What a value with so much data counts as, against {@link #HOME_BYTES}. */
  public static int costBytes(int dataBytes) {
    return dataBytes + OVERHEAD_BYTES;
  }
}
