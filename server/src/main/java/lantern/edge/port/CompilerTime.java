package lantern.edge.port;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/** How long the JVM's compilers have been at work, with their waits for a processor. */
final class CompilerTime {
  /** Null in a JVM that only interprets. */
  private static final @Nullable CompilationMXBean COMPILERS =
      ManagementFactory.getCompilationMXBean();

  private CompilerTime() {}

  static long millis() {
    return COMPILERS == null ? 0 : COMPILERS.getTotalCompilationTime();
  }
}
