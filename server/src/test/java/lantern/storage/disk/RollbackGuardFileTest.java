package lantern.storage.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The last reading reaches the system disk though no other follows it, as when a home stops. */
class RollbackGuardFileTest {
  private static final RollbackGuard.History HISTORY = new RollbackGuard.History(0, new Epoch(1));

  private final AtomicInteger failuresLeft = new AtomicInteger();
  private final BlockingQueue<ByteBuffer> written = new LinkedBlockingQueue<>();
  private final BlockingQueue<ByteBuffer> synced = new LinkedBlockingQueue<>();
  private GuardState place = GuardState.ON;
  private CompletableFuture<Void> writesGoOn = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> syncsGoOn = CompletableFuture.completedFuture(null);

  /** No timer of the guard's runs out meanwhile, so only the reading itself can wake it. */
  @Test
  void eachReadingIsWrittenWithNoRestAfterTheLast() throws InterruptedException {
    try (var rollbackGuard = open(Duration.ofDays(1))) {
      for (int position = 1; position <= 100; position++) {
        rollbackGuard.set(HISTORY, new RollbackGuard.Reading(position, 1, 1));

        assertNotNull(written.poll(60, SECONDS));
      }
    }
  }

  @Test
  void onTheDataVolumeWhoeverWaitsForAReadingWritesIt() {
    place = GuardState.ON_DATA_VOLUME;
    try (var rollbackGuard = open(Duration.ofDays(1))) {
      for (int position = 1; position <= 100; position++) {
        rollbackGuard.set(HISTORY, new RollbackGuard.Reading(position, 1, 1));
        rollbackGuard.awaitWrite();

        assertEquals(position, written.size());
      }
    }
  }

  @Test
  void andWhileASyncHangs() throws InterruptedException {
    syncsGoOn = new CompletableFuture<>();
    try (var rollbackGuard = open(Duration.ofDays(1))) {
      setOneOnEachSideOfASync(rollbackGuard);

      for (int i = 0; i < 2; i++) assertNotNull(written.poll(60, SECONDS));
      syncsGoOn.complete(null);
    }
  }

  @Test
  @Timeout(60)
  void aWriteThatHangsIsWaitedForOnlyOnce() throws InterruptedException {
    writesGoOn = new CompletableFuture<>();
    try (var rollbackGuard = open(Duration.ofDays(1))) {
      for (int position = 1; position <= 10_000; position++) {
        rollbackGuard.set(HISTORY, new RollbackGuard.Reading(position, 1, 1));
        rollbackGuard.awaitWrite();
      }

      writesGoOn.complete(null);
      awaitSync();
    }
  }

  @Test
  void afterWritesThatFailed() throws InterruptedException {
    failuresLeft.set(5);
    try (var rollbackGuard = open(Duration.ofMillis(100))) {
      rollbackGuard.set(HISTORY, new RollbackGuard.Reading(1, 1, 1));

      awaitSync();
    }
  }

  @Test
  void andUntilThenItSaysThatItIsOff() throws InterruptedException {
    failuresLeft.set(Integer.MAX_VALUE);
    try (var rollbackGuard = open(Duration.ofMillis(100))) {
      rollbackGuard.set(HISTORY, new RollbackGuard.Reading(1, 1, 1));
      while (rollbackGuard.state() != GuardState.UNWRITABLE) Thread.sleep(10);

      failuresLeft.set(0);

      awaitSync();
      while (rollbackGuard.state() != GuardState.ON) Thread.sleep(10);
    }
  }

  @Test
  void ifItComesJustAfterASync() throws InterruptedException {
    try (var rollbackGuard = open(Duration.ofMillis(300))) {
      setOneOnEachSideOfASync(rollbackGuard);

      awaitSync();
    }
  }

  @Test
  void ifTheProcessThenStops() throws InterruptedException {
    try (var rollbackGuard = open(Duration.ofHours(1))) {
      setOneOnEachSideOfASync(rollbackGuard);
    }

    awaitSync();
  }

  private void setOneOnEachSideOfASync(RollbackGuard rollbackGuard) throws InterruptedException {
    rollbackGuard.set(HISTORY, new RollbackGuard.Reading(1, 1, 1));
    awaitSync();
    rollbackGuard.set(HISTORY, new RollbackGuard.Reading(2, 1, 2));
  }

  private void awaitSync() throws InterruptedException {
    assertNotNull(synced.poll(20, SECONDS), "the reading was never synced");
  }

  private RollbackGuardFile open(Duration syncEvery) {
    var output =
        new RollbackGuardFile.Output() {
          private volatile ByteBuffer last;

          @Override
          public void write(ByteBuffer readings) throws IOException {
            writesGoOn.join();
            if (failuresLeft.getAndDecrement() > 0) throw new IOException("No space left");
            written.add(readings);
            last = readings;
          }

          @Override
          public void sync() {
            synced.add(last);
            syncsGoOn.join();
          }

          @Override
          public void close() {}
        };
    return new RollbackGuardFile(
        output,
        place,
        new LinkedHashMap<>(),
        new RollbackGuardFile.Elsewhere(Map.of(), false),
        syncEvery);
  }
}
