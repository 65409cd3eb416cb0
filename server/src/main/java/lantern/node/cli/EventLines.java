package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Prints events to standard output, one a line. */
final class EventLines {
  private EventLines() {}

  /** JSON is UTF-8 whatever the locale says. */
  static void print(String json) {
    System.out.writeBytes((Terminal.oneLine(json) + "\n").getBytes(UTF_8));
    if (System.out.checkError()) {
      // Unchecked, so that nobody takes it for a replica's failure and tries again.
      String why = "cannot write every event: the disk is full, or the reader has left";
      throw new UncheckedIOException(why, new IOException(why));
    }
  }
}
