package lantern.sim.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import lantern.KnownBug;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.batch.Batch;
import lantern.base.batch.Unpacker;
import lantern.base.log.Entry;
import lantern.base.log.Room;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** An expired event is gone from every running replica's disk within five minutes. */
class ErasureTest {
  /** Too short to be compressed, so that it can be found in the files. */
  private static final String SECRET = "\"zq7Xk2Wv9\"";

  @Test
  void withAShortRetention() {
    assertErasedOnceQuiet(ofSeconds(5));
  }

  @Test
  void withTheDefaultRetention() {
    assertErasedOnceQuiet(ofMinutes(10));
  }

  private static void assertErasedOnceQuiet(Duration retention) {
    var settings = Settings.of(3, 1).withLanes(1).withRetention(retention, ofSeconds(5));
    try (var world = new World(settings, 1)) {
      world.machines.forEach(machine -> machine.disk.useRealSizes());
      world.settle();
      var topic = world.topics.getFirst();
      var via = world.in(0).getFirst();
      // It then lies further into the write-ahead log than a quiet home writes between rotations.
      world.author.fields = 200;
      for (int i = 0; i < 200; i++) world.publish(via, topic);
      var draft = new Draft(topic, SECRET.getBytes(ISO_8859_1), null, OptionalLong.empty());
      var outcome = world.publish(via, List.of(draft)).getFirst();
      long seq = assertInstanceOf(Outcome.Stored.class, outcome).cursor().seq();

      world.runFor(retention.minusSeconds(1));
      assertFalse(world.judge.hasExpired(topic, seq));
      world.machines.forEach(machine -> assertFalse(filesWithSecret(machine).isEmpty()));
      world.runFor(ofMinutes(5));
      world.machines.forEach(machine -> assertEquals(List.of(), filesWithSecret(machine)));
    }
  }

  @Test
  @KnownBug("expired-event-in-last-segment")
  void ofARegionWhoseDiskStaysFull() {
    var settings = Settings.of(1, 1).withLanes(1).withRetention(ofSeconds(5), ofMinutes(30));
    try (var world = World.running(settings, 1)) {
      var topic = world.topics.getFirst();
      var draft = new Draft(topic, SECRET.getBytes(ISO_8859_1), null, OptionalLong.empty());
      world.publish(world.in(0).getFirst(), List.of(draft));
      var full = world.runFor(ofSeconds(4)).in(1).getFirst();

      full.room = Room.FULL;

      assertTrue(world.runFor(ofSeconds(15)).judge.hasExpired(topic, world.judge.head(topic)));
      world.runFor(ofMinutes(5));
      assertEquals(List.of(), filesWithSecret(full));
    }
  }

  /** Later events were compressed with that dictionary, and are held for a region that is away. */
  @Test
  @KnownBug("expired-text-in-a-dictionary")
  void alsoWhatManyEventsHadInCommon() {
    var settings = Settings.of(1, 1).withLanes(1).withRetention(ofSeconds(20), ofMinutes(30));
    try (var world = World.running(settings, 1)) {
      var home = world.in(0).getFirst();
      var topic = world.topics.getFirst();
      world.author.fields = 40;
      for (int i = 0; i < 500; i++) world.publish(home, topic);
      long last = world.judge.head(topic);
      world.runFor(ofSeconds(5)).isolate(world.in(1));
      world.publish(home, List.of(world.author.noise(topic, 100)));

      world.runUntil("they expire", () -> world.judge.hasExpired(topic, last));
      world.runFor(ofMinutes(5));

      assertFalse(dictionariesOf(home).contains("in progress"));
    }
  }

  private static String dictionariesOf(Machine machine) {
    var text = new StringBuilder();
    var volume = machine.disk.volume;
    try (var unpacker = new Unpacker()) {
      for (String path : volume.paths()) {
        if (!path.endsWith(".log")) continue;
        var in = ByteBuffer.wrap(volume.bytesOf(path)).position(Integer.BYTES);
        while (Entry.read(in).orElse(null) instanceof Entry entry) {
          if (Batch.parse(entry).filter(Batch::carriesDictionary).isEmpty()) continue;
          try (var dictionary = unpacker.dictionaryIn(entry)) {
            text.append(new String(dictionary.bytes(), ISO_8859_1));
          }
        }
      }
    }
    return text.toString();
  }

  @Test
  void ofARegionThatWasRemovedFromTheConfigFile() {
    try (var world = World.running(Settings.of(1).withLanes(1), 1)) {
      var machine = world.machines.getFirst().kill();
      machine.disk.volume.replace("lanes/atlantis.0.1.1.log", SECRET.getBytes(ISO_8859_1));
      machine.start();
      world.runFor(ofMinutes(3));
      assertFalse(filesWithSecret(machine).isEmpty(), "there is time to put the region back");
      world.runFor(ofMinutes(2));
      assertEquals(List.of(), filesWithSecret(machine));
    }
  }

  private static List<String> filesWithSecret(Machine machine) {
    var volume = machine.disk.volume;
    return volume.paths().stream()
        .filter(path -> new String(volume.bytesOf(path), ISO_8859_1).contains(SECRET))
        .toList();
  }
}
