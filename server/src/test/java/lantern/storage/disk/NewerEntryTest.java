package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import lantern.base.log.Checksum;
import lantern.base.log.Entry;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An entry of a kind that only a later release has is no damage. */
class NewerEntryTest {
  @TempDir Path folder;

  @AfterEach
  void reboot() throws IOException {
    Files.deleteIfExists(Marker.path(Disk.MEMORY, folder, SampleFolder.SELF));
  }

  @Test
  void theFolderIsRefusedAndNothingIsCutFromIt() throws IOException {
    var lane = SampleFolder.TOPOLOGY.lanes().getLast();
    Entry last;
    try (Disk disk = open()) {
      last = Entries.add(disk.log(lane), 3, 100).getLast();
      disk.flush();
    }
    Path segment = folder.resolve("lanes/sydney.7.1.1.log");
    byte[] file = Files.readAllBytes(segment);
    int start = file.length - last.sizeBytes();
    file[start + Entry.HEADER_BYTES - 1] = 99;
    ByteBuffer.wrap(file).putInt(start + 4, Checksum.of(file, start + 8, last.sizeBytes() - 8));
    Files.write(segment, file);

    String refusal = assertThrows(IOException.class, () -> open().close()).getMessage();

    assertTrue(refusal.matches(".*entry 3 .* kind 99.*Run a newer Lantern"), refusal);
    assertArrayEquals(file, Files.readAllBytes(segment));
  }

  private Disk open() throws IOException {
    return Disks.open(folder, "sample", SampleFolder.SELF, SampleFolder.TOPOLOGY, () -> {});
  }
}
