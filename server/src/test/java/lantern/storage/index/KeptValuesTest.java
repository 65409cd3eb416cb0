package lantern.storage.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import lantern.storage.disk.FaultyVolume;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class KeptValuesTest {
  private static final Topic GAUGE = IndexRig.topic("gauge");
  private static final String SECRET = "\"account 4711\"";
  private static final String EXPIRED = "expired";
  private static final int HOUR_SECONDS = 3600;

  private final FaultyVolume volume = new FaultyVolume(new Random(1));
  @AutoClose private final IndexRig rig = new IndexRig(volume);

  @Test
  void aValueOutlivesTheLogAndARestartButOnlyForWatchersAndUntilItsTime() {
    keep(SECRET);
    pass(1);
    rig.expireAll();
    assertTrue(rig.log.firstPosition() > 1);
    rig.restart();

    assertInstanceOf(Page.Expired.class, rig.read(GAUGE, 0));
    rig.noOpAfter(ofSeconds(HOUR_SECONDS - 1).minusMillis(rig.clockMillis));
    assertEquals(SECRET, valueOf(GAUGE));
    rig.noOpAfter(ofSeconds(1));
    assertEquals(EXPIRED, valueOf(GAUGE));
    assertErased();
  }

  @Test
  void aValueSinceTheLastCheckpointSurvivesARestart() {
    keep("1");
    rig.expireAll();
    rig.commit(List.of(kept(IndexRig.topic("other"), SECRET)));
    // A restart applies the last five minutes again in any case, for their keys.
    for (int minute = 0; minute < 10; minute++) {
      rig.publish(IndexRig.topic("busy"), "1");
      pass(1);
    }
    rig.restart();
    rig.expireAll();

    assertEquals(SECRET, valueOf(IndexRig.topic("other")));
  }

  @Test
  void aValueThatAnEventOrAResetReplacesIsErasedEvenAcrossARestart() {
    for (String next : List.of("2", "")) {
      keep(SECRET);
      rig.expireAll();
      rig.expireAll();
      rig.publish(GAUGE, next);
      pass(1);
      rig.restart();
      assertErased();
    }
  }

  @Test
  void soIsOneThatIsResetInItsOwnBatch() {
    rig.commit(List.of(kept(GAUGE, SECRET), new Numbered(GAUGE, 2, null, new byte[0], 0)));
    pass(1);
    rig.expireAll();
    pass(3);
    assertFalse(isOnDisk());
    assertEquals(0, rig.index().keptBytes());
  }

  @Test
  void anExportCarriesValuesOfEverySizeOverManyPieces() {
    var topics = IntStream.rangeClosed(1, 1024).mapToObj(IndexRig::topic).toList();
    var events =
        topics.stream().map(it -> kept(it, "1234".repeat(topics.indexOf(it) + 1))).toList();
    long position = rig.commit(events).position();
    var export = rig.index().export();
    var incoming = rig.index().startImport();
    for (var piece = export.next(); piece.isPresent(); piece = export.next()) {
      assertTrue(incoming.add(piece.get()));
    }
    incoming.finish(position + 1, position);
    rig.noOpAfter(ofSeconds(1));

    for (var event : events) assertEquals(text(event.data()), valueOf(event.topic()));
  }

  private void assertErased() {
    assertTrue(isOnDisk());
    pass(3);
    assertFalse(isOnDisk());
    assertEquals(0, rig.index().keptBytes());
  }

  private boolean isOnDisk() {
    return volume.copy().values().stream().anyMatch(file -> text(file).contains(SECRET));
  }

  private void pass(int minutes) {
    for (int i = 0; i < minutes; i++) {
      rig.noOpAfter(ofMinutes(1));
      rig.indexes.tick();
    }
  }

  private void keep(String data) {
    rig.commit(List.of(kept(GAUGE, data)));
  }

  private Numbered kept(Topic topic, String data) {
    long seq = rig.index().lastSeq(topic) + 1;
    return new Numbered(topic, seq, null, data.getBytes(ISO_8859_1), HOUR_SECONDS);
  }

  private String valueOf(Topic topic) {
    var before = new Cursor(rig.epoch, rig.index().lastSeq(topic) - 1);
    var page = rig.ask(new Topics.Read(topic, before, 1, 1 << 14, false).takingKept()).join();
    if (page instanceof Page.Expired) return EXPIRED;
    return text(assertInstanceOf(Page.Events.class, page).events().getFirst().data());
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
