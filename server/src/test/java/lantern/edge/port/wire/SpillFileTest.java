package lantern.edge.port.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
  @Test
  void whatItHoldsCannotBeReadFromTheDisk(@TempDir Path folder) throws IOException {
    // A second name outlives the unlinking of the first.
    Path seen = Files.createFile(folder.resolve("seen"));
    Path path = Files.createLink(folder.resolve("spill"), seen);
    try (var file = new SpillFile(path, 16 << 20, () -> true, System::nanoTime)) {
      var extent = file.write("a secret".repeat(5_000).getBytes(ISO_8859_1));
      var answer = new CompletableFuture<Optional<ByteBuffer>>();
      extent.read(32_000, 8, answer::complete);
      assertEquals("a secret", ISO_8859_1.decode(answer.join().orElseThrow()).toString());
      assertTrue(Files.size(seen) >= 40_000);
      assertFalse(Files.readString(seen, ISO_8859_1).contains("secret"));
    }
  }

  @Test
  void itShrinksToWhatIsStillHeldWhereverThatLay(@TempDir Path folder) throws Exception {
    Path seen = Files.createFile(folder.resolve("seen"));
    Path path = Files.createLink(folder.resolve("spill"), seen);
    var disk = new SteppedDisk();
    var random = new Random(1);
    var held = new LinkedHashMap<SpillFile.Extent, byte[]>();
    try (var file = new SpillFile(path, 16 << 20, () -> true, disk, System::nanoTime)) {
      for (int round = 0; round < 5; round++) {
        for (int i = 0; i < 100; i++) {
          var array = new byte[1 + random.nextInt(60_000)];
          random.nextBytes(array);
          held.put(file.write(array), array);
        }
        for (var extent : List.copyOf(held.keySet())) {
          if (random.nextInt(10) == 0) continue;
          extent.free();
          held.remove(extent);
        }
        // The next round's writes and frees fall among the moves.
        for (int i = 0; i < 203; i++) disk.work();
      }
      while (!disk.isIdle()) disk.work();

      assertTrue(Files.size(seen) <= held.size() * 66_000L, Files.size(seen) + " bytes are kept");
      for (var one : held.entrySet()) assertHolds(one.getValue(), one.getKey(), disk);
    }
  }

  /** Writers that stop waiting overrun the queue, and their readers are closed. */
  @Test
  void aDiskThatIsBusyWithReadsIsWaitedForAndOneThatHangsIsNot(@TempDir Path folder)
      throws Exception {
    var disk = new SteppedDisk();
    var nowNanos = new AtomicLong();
    try (var file =
        new SpillFile(folder.resolve("spill"), 200_000, () -> true, disk, nowNanos::get)) {
      var stored = file.write(new byte[10]);
      disk.work();
      for (int i = 0; i < 10; i++) stored.read(0, 10, _ -> {});
      var queued = file.write(new byte[60_000]);

      for (int i = 0; i < 10; i++) {
        nowNanos.addAndGet(MILLISECONDS.toNanos(100));
        disk.work();
        assertTrue(file.isBehind() && queued.isSound(), "after read " + i);
      }

      nowNanos.addAndGet(MILLISECONDS.toNanos(500));
      assertFalse(file.isBehind() || queued.isSound());
    }
  }

  @Test
  void itGivesBackTheRoomThatTheLogsNeedAndKeepsTheRest(@TempDir Path folder) throws Exception {
    Path seen = Files.createFile(folder.resolve("seen"));
    Path path = Files.createLink(folder.resolve("spill"), seen);
    var disk = new SteppedDisk();
    var array = new byte[60_000];
    new Random(1).nextBytes(array);
    try (var file = new SpillFile(path, 16 << 20, () -> true, disk, System::nanoTime)) {
      var kept = file.write(array);
      var dropped = file.write(array);
      while (!disk.isIdle()) disk.work();

      file.limitTo(100_000);
      var refused = file.write(array);
      while (!disk.isIdle()) disk.work();
      assertTrue(Files.size(seen) <= 100_000, Files.size(seen) + " bytes are kept");
      assertFalse(dropped.isSound() || refused.isSound());

      file.limitTo(200_000);
      var inItsPlace = file.write(array);
      var answer = new CompletableFuture<Optional<ByteBuffer>>();
      dropped.read(0, 8, answer::complete);
      dropped.free();
      while (!disk.isIdle()) disk.work();
      assertEquals(Optional.empty(), answer.join());
      assertHolds(array, kept, disk);
      assertHolds(array, inItsPlace, disk);
    }
  }

  private static void assertHolds(byte[] array, SpillFile.Extent extent, SteppedDisk disk)
      throws InterruptedException {
    var read = ByteBuffer.allocate(array.length);
    while (read.hasRemaining()) {
      extent.read(read.position(), array.length, bytes -> read.put(bytes.orElseThrow()));
      disk.work();
    }
    assertEquals(ByteBuffer.wrap(array), read.flip());
  }
}
