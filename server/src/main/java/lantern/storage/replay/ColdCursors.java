package lantern.storage.replay;

import java.util.concurrent.atomic.AtomicLongArray;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Answer;
import lantern.base.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where old replays have got to, so that their next reads join their lane's turn at once
 * and do not miss it in the queue of recent cursors. A wrong answer costs only time. Any thread.
 */
final class ColdCursors {
  private static final int SLOTS = 1 << 16;

  /** Absent until the first old replay. */
  private volatile @Nullable AtomicLongArray marks;

  /** Notes where the read after this answer will start, if there will be one. */
  void note(Topic topic, Answer answer) {
    if (answer instanceof Page.Events(var events, var head) && !events.isEmpty()) {
      add(topic, events.getLast().seq(), head);
    } else if (answer instanceof Page.Packed(long firstSeq, var parts, var head, _)) {
      add(topic, firstSeq - 1 + parts.stream().mapToLong(Page.Part::count).sum(), head);
    }
  }

  private void add(Topic topic, long seq, Cursor head) {
    if (seq >= head.seq()) return;
    long mark = markOf(topic, seq);
    var table = marks;
    if (table == null) marks = table = new AtomicLongArray(SLOTS);
    table.setOpaque(slotOf(mark), mark);
  }

  boolean contains(Topic topic, long seq) {
    long mark = markOf(topic, seq);
    var table = marks;
    return table != null && table.getOpaque(slotOf(mark)) == mark;
  }

  private static long markOf(Topic topic, long seq) {
    return topic.digestHigh() + seq;
  }

  private static int slotOf(long mark) {
    return (int) mark & (SLOTS - 1);
  }
}
