package lantern.edge.port.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lantern.base.topic.TopicEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillBufferTest {
  @Test
  void readersShareAnEventAndMemoryLetsGoOfTheOldest(@TempDir Path folder) {
    try (var file = new SpillFile(folder.resolve("spill"), 16 << 20, () -> true, () -> 0)) {
      var spillBuffer = new SpillBuffer(600_000, file, Runnable::run);
      byte[] shared = new byte[TopicEvent.MAX_DATA_BYTES];
      List<SpillBuffer.Item> items =
          Stream.generate(() -> spillBuffer.hold(shared)).limit(100).toList();
      spillBuffer.hold(new byte[TopicEvent.MAX_DATA_BYTES]);
      items.forEach(item -> assertSame(shared, item.array()));
      spillBuffer.hold(new byte[TopicEvent.MAX_DATA_BYTES]);
      assertNull(items.getFirst().array());
      assertSame(items.getFirst(), spillBuffer.hold(shared));
    }
  }

  @Test
  void aWriteThatFailedIsNotSharedWithLaterReaders(@TempDir Path folder) {
    try (var file =
        new SpillFile(folder.resolve("spill"), 16 << 20, () -> false, System::nanoTime)) {
      var spillBuffer = new SpillBuffer(300_000, file, Runnable::run);
      byte[] event = new byte[TopicEvent.MAX_DATA_BYTES];
      var stalled = spillBuffer.hold(event);
      var other = spillBuffer.hold(new byte[TopicEvent.MAX_DATA_BYTES]);
      var read = new CompletableFuture<Optional<ByteBuffer>>();
      stalled.fetch(0, 1, read::complete);
      assertEquals(Optional.empty(), read.join());
      other.release();

      assertSame(event, spillBuffer.hold(event).array());
    }
  }
}
