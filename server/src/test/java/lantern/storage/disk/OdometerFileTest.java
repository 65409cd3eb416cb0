package lantern.storage.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

/** The last reading reaches the system disk though no other follows it, as when a home stops. */
class OdometerFileTest {
  private static final Odometer.History HISTORY = new Odometer.History(0, new Epoch(1));

  private final AtomicInteger failuresLeft = new AtomicInteger();
  private final BlockingQueue<ByteBuffer> synced = new LinkedBlockingQueue<>();

  @Test
  void afterWritesThatFailed() throws InterruptedException {
    failuresLeft.set(5);
    try (var odometer = open(Duration.ofMillis(100))) {
      odometer.set(HISTORY, new Odometer.Reading(1, 1, 1));

      awaitSync();
    }
  }

  @Test
  void ifItComesJustAfterASync() throws InterruptedException {
    try (var odometer = open(Duration.ofMillis(300))) {
      setOneOnEachSideOfASync(odometer);

      awaitSync();
    }
  }

  @Test
  void ifTheProcessThenStops() throws InterruptedException {
    try (var odometer = open(Duration.ofHours(1))) {
      setOneOnEachSideOfASync(odometer);
    }

    awaitSync();
  }

  private void setOneOnEachSideOfASync(Odometer odometer) throws InterruptedException {
    odometer.set(HISTORY, new Odometer.Reading(1, 1, 1));
    awaitSync();
    odometer.set(HISTORY, new Odometer.Reading(2, 1, 2));
  }

  private void awaitSync() throws InterruptedException {
    assertNotNull(synced.poll(20, SECONDS), "the reading was never synced");
  }

  private OdometerFile open(Duration syncEvery) {
    var output =
        new OdometerFile.Output() {
          @Override
          public void write(ByteBuffer readings, boolean sync) throws IOException {
            if (failuresLeft.getAndDecrement() > 0) throw new IOException("No space left");
            if (sync) synced.add(readings);
          }

          @Override
          public void close() {}
        };
    return new OdometerFile(output, new LinkedHashMap<>(), Map.of(), syncEvery);
  }
}
