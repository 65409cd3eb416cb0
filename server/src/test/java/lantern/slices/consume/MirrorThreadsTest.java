package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import lantern.Race;
import lantern.base.serve.TapQueue;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Change;
import org.junit.jupiter.api.Test;

/** The links' thread and the client port's share the mirror. */
class MirrorThreadsTest {
  private static final Topic BOARD = Topic.parse("lisbon/board").orElseThrow();
  private static final Epoch EPOCH = new Epoch(1);

  private final Mirror mirror = new Mirror(10, _ -> true, () -> {});

  @Test
  void aWatcherGetsTheEventAfterTheHeadThatItWasGiven() {
    mirror.fetch(null, BOARD, () -> {});
    var item = mirror.takeAdded().getFirst();
    mirror.jump(item, new Cursor(EPOCH, 0), Epoch.NONE);
    Race.during(
        () -> Race.run(this::watchAgainAndAgain, this::watchAgainAndAgain),
        () -> {
          if (mirror.hasRoom())
            mirror.publish(item, EPOCH, new TopicEvent(BOARD, item.seq() + 1, new byte[1]));
          mirror.flush();
        });
  }

  private void watchAgainAndAgain() {
    var given = new ConcurrentLinkedQueue<List<Change>>();
    var tap = mirror.taps.open(given::add);
    for (int round = 0; round < 1000; round++) {
      long head = mirror.watch(BOARD, tap).orElseThrow().seq();
      long next = head;
      while (next == head) {
        var changes = given.poll();
        if (changes == null) LockSupport.parkNanos(1000);
        else next = firstAfter(head, changes, tap);
      }
      assertEquals(head + 1, next);
      mirror.unwatch(BOARD, tap);
    }
    // An untaken backlog would hold up the other watcher.
    mirror.flush();
    given.forEach(tap::taken);
  }

  /** The head itself, if all these were already on their way. */
  private static long firstAfter(long head, List<Change> changes, TapQueue tap) {
    tap.taken(changes);
    return changes.stream()
        .mapToLong(change -> ((Change.Published) change).event().seq())
        .filter(seq -> seq > head)
        .findFirst()
        .orElse(head);
  }
}
