package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import lantern.Race;
import lantern.base.log.Entry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the disk's threads share. {@link DiskTest} runs a whole store on real threads. */
final class DiskThreadsTest {
  private static final DiskLimits SMALL =
      new DiskLimits(2_000, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 0);

  @TempDir Path folder;

  @Test
  void theWriterDropsAGenerationWhileTheMaintainerTrimsIt() throws IOException {
    try (var volume = new FileVolume(folder, _ -> {})) {
      var names = LongStream.rangeClosed(1, 20).mapToObj(i -> new SegmentName("a", 1, i)).toList();
      var files = names.stream().map(name -> Segment.create(volume, name, List.of())).toList();
      var trimmed = new AtomicReference<>(new Segments(context(volume), 1, List.of(), 0, 0));
      var retired = new ConcurrentLinkedQueue<SegmentName>();
      Race.Task dropGenerations =
          () -> {
            for (int i = 0; i < 20_000; i++) {
              trimmed.set(new Segments(context(volume), 1, files, 20, 20));
              trimmed.get().retireAll(retired);
              for (var name : names) assertEquals(name, retired.poll());
            }
          };
      Race.during(dropGenerations, () -> trimmed.get().retireBefore(20, true, retired));
    }
  }

  @Test
  void everyWrittenEntryCanBeReadWhileSegmentsAreAddedAndSealed() throws IOException {
    try (var volume = new FileVolume(folder, _ -> {})) {
      var segments = new Segments(context(volume), 1, List.of(), 0, 0);
      Race.Task append =
          () -> {
            for (Entry last = Entry.NONE; last.position() < 400; ) {
              last = Entries.after(last, 200);
              segments.append(List.of(last), List.of());
            }
          };
      Race.Task read =
          () -> {
            long written = segments.writtenThrough();
            if (written == 0) return;
            long position = Math.max(1, written - ThreadLocalRandom.current().nextInt(20));
            assertEquals(position, segments.read(position, 1_000).getFirst().position());
          };
      Race.during(append, () -> segments.syncSegments(List::of), read, read);
      assertTrue(segments.damagedPosition().isEmpty());
    }
  }

  @Test
  void aWorkerMissesNoWake() {
    var asked = new AtomicInteger();
    var seen = new AtomicInteger();
    try (var worker = new Worker(Workers.threads().executor("test"), Duration.ofDays(1))) {
      worker.start(
          () -> {
            seen.set(asked.get());
            return Worker.Next.WHEN_WOKEN;
          });
      Race.Task ask =
          () -> {
            for (int i = 0; i < 2_000; i++) {
              int number = asked.incrementAndGet();
              worker.wake();
              while (seen.get() < number) LockSupport.parkNanos(10_000);
            }
          };
      Race.run(ask, ask);
    }
    assertEquals(asked.get(), seen.get());
  }

  private static Segments.Context context(Volume volume) {
    return new Segments.Context(volume, new DiskHealth(), SMALL, "a", true, _ -> false);
  }
}
