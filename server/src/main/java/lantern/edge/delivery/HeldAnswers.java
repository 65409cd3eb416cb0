package lantern.edge.delivery;

import java.util.ArrayList;
import java.util.List;

/**
 * A returning viewer's first answers, while they wait to share a write with its replay. Most of its
 * cursors lack nothing and can be answered at once, and the others need a read or a head.
 */
final class HeldAnswers {
  private static final int MAX_FRAMES = 8;

  /** A review has come by, so they go in the next turn. */
  boolean isOverdue;

  private final List<Frame> frames = new ArrayList<>();

  /** False if the frame must go now. Only good news waits, and a cursor that is ahead does not. */
  boolean offer(Frame frame) {
    boolean mayWait =
        frame instanceof Frame.Authed
            || frame instanceof Frame.Watching
            || (frame instanceof Frame.Subscribed it && it.at().seq() <= it.head());
    return mayWait && frames.size() < MAX_FRAMES && frames.add(frame);
  }

  List<Frame> frames() {
    return frames;
  }
}
