package lantern.replay;

import java.util.concurrent.atomic.AtomicLongArray;
import lantern.topic.Topic;

/**
 * Remembers where old replays have got to, so that their next reads join their lane's turn at once
 * and do not miss it in the queue of recent cursors. A wrong answer costs only time. Any thread.
 */
final class DeepCursors {
  private static final int SLOTS = 1 << 16;

  private final AtomicLongArray marks = new AtomicLongArray(SLOTS);

  void add(Topic topic, long seq) {
    long mark = markOf(topic, seq);
    marks.setOpaque(slotOf(mark), mark);
  }

  boolean contains(Topic topic, long seq) {
    long mark = markOf(topic, seq);
    return marks.getOpaque(slotOf(mark)) == mark;
  }

  private static long markOf(Topic topic, long seq) {
    return topic.digestHigh() + seq;
  }

  private static int slotOf(long mark) {
    return (int) mark & (SLOTS - 1);
  }
}
