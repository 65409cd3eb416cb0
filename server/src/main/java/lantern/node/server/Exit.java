package lantern.node.server;

import java.time.Duration;
import java.util.logging.Logger;

/** Ends the process without its shutdown hooks. */
public final class Exit {
  private Exit() {}

  /** Runs last work on a thread of its own, which is left behind if it takes too long. */
  static boolean finishesWithin(Duration limit, Runnable work) {
    try {
      return Thread.ofPlatform().name("close").daemon().start(work).join(limit);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** The log's last lines are written first, unless its reader has stalled. */
  public static void halt(int status) {
    try {
      for (var handler : Logger.getLogger("").getHandlers()) handler.flush();
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }
}
