package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.base.seal.Seal;
import lantern.base.seal.SealAnswer;
import lantern.base.seal.SealDesk;
import lantern.base.seal.SealKey;
import lantern.base.seal.SealedEntry;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;

class OwedSealsTest {
  private static final Topic BOARD = Scene.topic("board");

  private final Scene scene = new Scene();
  private final Scene.Reader reader = scene.reader();
  private final SealDesk desk = new SealDesk(List.of(BOARD.home()));

  OwedSealsTest() {
    desk.take(new SealAnswer(at(1), List.of()));
  }

  @Test
  void aReturningViewersSealCostsNoWriteOfItsOwn() {
    returnWith(at(1).text());

    assertEquals(List.of("subscribed 0 of 0", "LIVE", "seal 1"), reader.take());
    assertEquals(1, reader.writes);
  }

  @Test
  void aViewerThatStaysGetsTheNewestEvery25Seconds() {
    returnWith("");
    reader.take();
    desk.take(new SealAnswer(at(2), List.of(at(1).digest())));

    assertEquals(List.of(), sealsAfter(24_000));
    assertEquals(List.of("seal 2"), sealsAfter(2_000));
    assertEquals(List.of(), sealsAfter(20_000));
  }

  @Test
  void aRenewalSharesTheWriteOfAnEvent() {
    returnWith("");
    reader.take();
    desk.take(new SealAnswer(at(2), List.of(at(1).digest())));
    reader.writes = 0;
    for (int event = 0; event < 32; event++) {
      scene.topics.publish(BOARD, 1);
      scene.pass(800);
    }

    assertEquals(List.of("seal 2"), sealsAfter(0));
    assertEquals(32, reader.writes);
  }

  @Test
  void butNoneWhileItsOwnIsNotCleared() {
    returnWith(at(9).text());
    assertEquals(List.of(), sealsAfter(60_000));

    desk.take(new SealAnswer(at(10), List.of(at(1).digest(), at(9).digest())));

    assertEquals(List.of("seal 10"), sealsAfter(1_000));
  }

  @Test
  void aCursorWaitsForTheVerdictAndLetsOtherTopicsPass() {
    reader.session.showSeals(desk, desk.read(at(9).text()));
    reader.session.subscribe(BOARD, scene.after(BOARD, 0));
    reader.session.unsubscribe(Scene.topic("other"));
    reader.session.unsubscribe(BOARD);
    scene.pass(2_000);
    assertEquals(List.of("unsubscribed"), reader.take());

    desk.take(new SealAnswer(at(10), List.of(at(1).digest(), at(9).digest())));
    scene.pass(600);

    assertEquals(List.of("subscribed 0 of 0", "unsubscribed", "seal 10"), reader.take());
  }

  @Test
  void withNoVerdictItIsServedAfter5SecondsAndLiveAfter10() {
    reader.session.showSeals(desk, desk.read(at(9).text()));
    reader.session.subscribe(BOARD, scene.after(BOARD, 0));

    scene.pass(6_000);
    assertEquals(List.of("subscribed 0 of 0", "LAGGING"), reader.take());
    scene.pass(5_000);
    assertEquals("LIVE", reader.take().getLast());
  }

  @Test
  void oneThatDoesNotAskGetsNone() {
    reader.session.subscribe(BOARD, new Start.Latest());

    assertEquals(List.of(), sealsAfter(60_000));
  }

  private void returnWith(String seals) {
    reader.session.showSeals(desk, desk.read(seals));
    reader.session.subscribe(BOARD, new Start.Latest());
  }

  private List<String> sealsAfter(long millis) {
    scene.pass(millis);
    return reader.take().stream().filter(frame -> frame.startsWith("seal")).toList();
  }

  private static Seal at(long position) {
    var entry = new SealedEntry(new Epoch(1), position, 1, 0, List.of());
    return new SealKey(1, 2).sign(BOARD.home(), List.of(entry));
  }
}
