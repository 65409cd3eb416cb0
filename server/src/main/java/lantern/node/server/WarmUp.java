package lantern.node.server;

import java.util.function.BooleanSupplier;
import lantern.base.config.Config;
import lantern.edge.port.rehearsal.Rehearsal;

/** Keeps the compiler out of a new process's first storm. See journal/cold-code.md. */
final class WarmUp {
  private WarmUp() {}

  /**
   * Returns whether the process may say that it is ready.
   *
   * <p>{@code -Dlantern.warmUp=true} shortened the first storm on an empty replica by a fifth. It
   * is off because a storm that came while it ran took twice as long. Turn it on, with the
   * journal's compiler options, where a new process is idle for half a minute before its viewers
   * come.
   */
  static BooleanSupplier start(Config config) {
    if (!Boolean.getBoolean("lantern.warmUp")) return () -> true;
    return Rehearsal.start(config.clientTls().isPresent());
  }
}
