package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.logging.Level;
import java.util.logging.Logger;
import lantern.base.cluster.LaneId;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.LaneLog.Read;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Vandalizes a folder: it must still open, and give only true entries. To search for new inputs,
 * run it with {@code JAZZER_FUZZ=1}.
 */
class FilesFuzzTest {
  private static final Logger LOG = Logger.getLogger("lantern.storage.disk");
  private static final int EDIT_BYTES = 8;
  private static final List<Entry> TRUTH = new ArrayList<>();
  private static final Map<String, byte[]> FOLDER = folder();

  @BeforeAll
  static void silenceWarnings() {
    LOG.setLevel(Level.OFF);
  }

  @AfterAll
  static void restoreWarnings() {
    LOG.setLevel(null);
  }

  @Test
  void randomEdits() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 1_000; i++) {
      byte[] edits = new byte[EDIT_BYTES * random.nextInt(1, 20)];
      random.nextBytes(edits);
      anyEdits(edits);
    }
  }

  @FuzzTest(maxDuration = "1m")
  void anyEdits(byte[] edits) {
    var machine = new StoreRig(new SplittableRandom(1));
    machine.volume.restore(FOLDER);
    var in = ByteBuffer.wrap(edits == null ? new byte[0] : edits);
    while (in.remaining() >= EDIT_BYTES) edit(machine.volume, in);
    machine.start();

    for (LaneId lane : StoreRig.LANES) {
      DiskLog log = machine.store.lane(lane);
      assertEquals(0, log.hardState().incarnation());
      assertTrue(log.recent(log.committedThrough()).isPresent());
      for (long position = log.firstPosition(); position <= log.committedThrough(); position++) {
        if (log.readWaiting(position, 0) instanceof Read.Entries(var entries)) {
          assertArrayEquals(TRUTH.get((int) position - 1).bytes(), entries.getFirst().bytes());
        } else {
          assertTrue(log.damagedPosition().orElseThrow() <= position);
        }
      }
      Entries.add(log, 1, 100);
    }
    machine.settle();
  }

  private static void edit(FaultyVolume volume, ByteBuffer in) {
    List<String> names = List.copyOf(FOLDER.keySet());
    String name = names.get(Byte.toUnsignedInt(in.get()) % names.size());
    byte[] bytes = volume.paths().contains(name) ? volume.bytesOf(name) : new byte[0];
    int kind = in.get() & 7;
    int at = Short.toUnsignedInt(in.getShort()) % (bytes.length + 1);
    int value = in.getInt();
    switch (kind) {
      case 0 -> volume.unlink(name);
      case 1 -> volume.replace(name, Arrays.copyOf(bytes, at));
      case 2 -> volume.replace(name, Arrays.copyOfRange(bytes, at, bytes.length));
      default -> {
        byte[] edited = Arrays.copyOf(bytes, Math.max(bytes.length, at + Integer.BYTES));
        volume.replace(name, ByteBuffer.wrap(edited).putInt(at, value).array());
      }
    }
  }

  private static Map<String, byte[]> folder() {
    var machine = new StoreRig(new SplittableRandom(2));
    machine.store.lane(StoreRig.FIRST).store(new HardState(1, 2, 3));
    for (int i = 0; i < 40; i++) {
      for (LaneId lane : StoreRig.LANES) Entries.add(machine.store.lane(lane), 1, 100);
      TRUTH.add(machine.store.lane(StoreRig.FIRST).last());
      machine.settle();
    }
    return machine.volume.copy();
  }
}
