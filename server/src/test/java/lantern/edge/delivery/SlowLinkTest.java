package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every write of events fills the socket, and the reader's watches always have more to send from
 * memory.
 */
final class SlowLinkTest {
  private static final List<Topic> GAUGES = topics("gauge", 20);

  private final Scene scene = new Scene();
  private final Scene.Reader reader = scene.reader();

  SlowLinkTest() {
    for (Topic gauge : GAUGES)
      reader.session.subscribe(gauge, new Start.Newest(new Start.Latest(), WatchPace.AT_ONCE));
    reader.take();
    reader.stallsOnEvents = reader.stallsOnValues = true;
  }

  static Stream<Arguments> paces() {
    return Stream.of(1, 2, 5, 7, 20)
        .flatMap(
            write ->
                Stream.of(1, 4, 9)
                    .flatMap(
                        read ->
                            Stream.of(1, 2, 6, 40).map(chats -> Arguments.of(write, read, chats))));
  }

  @ParameterizedTest
  @MethodSource("paces")
  void everyTopicGetsItsTurns(int ticksPerWrite, int ticksPerRead, int chatCount) {
    List<Topic> chats = replay(chatCount);
    for (int round = 0; round < 3; round++) {
      play(ticksPerWrite * (100 + 20 * chatCount), ticksPerWrite, ticksPerRead);
      assertEquals(Set.of(), unheard(chats));
      assertEquals(Set.of(), unheard(GAUGES));
      reader.frames.clear();
    }
  }

  @Test
  void soItDoesIfNoPageOutlastsAWrite() {
    everyTopicGetsItsTurns(20, 1, 6);
  }

  @Test
  void manyTopicsThatLackLittleShareOneTurn() {
    List<Topic> boards = topics("board", 200);
    for (Topic board : boards) {
      scene.topics.publish(board, 1);
      reader.session.subscribe(board, new Start.First());
    }
    reader.stallsOnEvents = false;
    play(200, 7, 1);
    assertEquals(Set.of(), unheard(boards));
  }

  @Test
  void aReadThatHangsHoldsUpTheWatchesOnlyOnce() {
    replay(1);
    play(100, 7, Integer.MAX_VALUE);
    reader.frames.clear();
    play(100, 7, Integer.MAX_VALUE);
    assertEquals(Set.of(), unheard(GAUGES));
    assertEquals(
        140,
        reader.frames.stream().filter(Frame.Value.class::isInstance).count(),
        "14 full writes");
  }

  private List<Topic> replay(int count) {
    List<Topic> chats = topics("chat", count);
    for (Topic chat : chats) {
      scene.topics.publish(chat, 5000);
      reader.session.subscribe(chat, new Start.First());
    }
    return chats;
  }

  private void play(int ticks, int ticksPerWrite, int ticksPerRead) {
    for (int tick = 1; tick <= ticks; tick++) {
      if (tick % ticksPerRead == 0) scene.topics.releaseReads();
      scene.topics.holdReads();
      GAUGES.forEach(gauge -> scene.topics.publish(gauge, 1));
      if (tick % ticksPerWrite == 0) reader.resume();
      scene.pass(100);
    }
  }

  private Set<Topic> unheard(List<Topic> topics) {
    var left = new HashSet<>(topics);
    for (Frame frame : reader.frames) {
      if (frame instanceof Frame.Published event) left.remove(event.topic());
      if (frame instanceof Frame.Value value) left.remove(value.topic());
    }
    return left;
  }

  private static List<Topic> topics(String name, int count) {
    return IntStream.range(0, count).mapToObj(i -> Scene.topic("acme/" + name + i)).toList();
  }
}
