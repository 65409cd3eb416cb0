package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import lantern.slices.message.SliceReply;
import org.junit.jupiter.api.Test;

/** What waits at either end of a gateway's link. */
class LinkBuffersTest {
  private static final int DICTIONARY_BYTES = 16 << 10;
  private static final int MAX_CHORES = 5000;
  private static final int PAGES = 2000;

  @Test
  void aReplicaKeepsOnlySoManyReadsWaitingAndAnswersThemAll() {
    var rig = new GatewayRig(MAX_CHORES);
    var board = Topic.parse("lisbon/acme/board").orElseThrow();
    int events = 3 * MAX_CHORES;
    for (var replica : List.of(rig.first, rig.second)) replica.topics.publish(board, events);
    var epoch = rig.watch(board).epoch();
    var answers = new ArrayList<List<Page>>();
    // A cursor shares no read with a later one.
    for (int seq = events - 1; seq >= 0; seq--) {
      answers.add(rig.read(board, new Cursor(epoch, seq), false));
    }

    rig.first.isFrozen = true;
    rig.run(50);
    rig.first.isFrozen = false;
    rig.run(1);

    int waiting = answers.size() - rig.first.topics.reads();
    assertTrue(waiting <= MAX_CHORES, waiting + " wait");
    for (int second = 0; second < 30 && answers.contains(List.of()); second++) rig.run(1000);
    assertTrue(answers.stream().allMatch(pages -> pages.size() == 1));
  }

  @Test
  void smallPagesThatEachBringADictionaryAreAskedForAgain() {
    var window = new ReceiveWindow(2 << 20, 8 << 20);
    for (int round = 0; round < 2; round++) {
      for (int id = 0; id < PAGES; id++) window.add(page(id, new byte[DICTIONARY_BYTES]), false);

      assertEquals((8 << 20) / DICTIONARY_BYTES, takeAllAndCountThoseWithEvents(window));
    }
  }

  @Test
  void pagesThatShareOneAreAllKept() {
    var window = new ReceiveWindow(2 << 20, 8 << 20);
    byte[] dictionary = new byte[DICTIONARY_BYTES];
    for (int id = 0; id < PAGES; id++) window.add(page(id, dictionary), false);

    assertEquals(PAGES, takeAllAndCountThoseWithEvents(window));
  }

  private static long takeAllAndCountThoseWithEvents(ReceiveWindow window) {
    var taken = new ArrayList<SliceReply.Paged>();
    while (!window.isEmpty()) window.takePages(true, page -> taken.add(page) ? 1 : 0);
    assertEquals(PAGES, taken.size());
    return taken.stream().filter(it -> it.page() instanceof Page.Packed).count();
  }

  private static SliceReply.Paged page(long id, byte[] dictionary) {
    var parts = List.of(new Page.Part(dictionary, 1, new byte[20]));
    return new SliceReply.Paged(id, new Page.Packed(1, parts, new Cursor(new Epoch(1), 1)));
  }
}
