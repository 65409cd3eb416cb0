package lantern.node.server;

import java.util.logging.Logger;

/** Ends the process without its shutdown hooks. */
public final class Exit {
  private Exit() {}

  /** The log's last lines are written first, unless its reader has stalled. */
  public static void halt(int status) {
    try {
      for (var handler : Logger.getLogger("").getHandlers()) handler.flush();
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }
}
