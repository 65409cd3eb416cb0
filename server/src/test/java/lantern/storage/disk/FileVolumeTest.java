package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileVolumeTest {
  @TempDir Path folder;

  @Test
  void readersThatCloseEachOthersFilesStillReadRight() throws IOException {
    try (var volume = new FileVolume(folder, _ -> {})) {
      for (int i = 0; i < 600; i++) write(volume, i);
      new SplittableRandom(1)
          .ints(50_000, 0, 600)
          .parallel()
          .forEach(i -> assertEquals(i, read(volume, i)));
    }
  }

  @Test
  void anInterruptedReaderSpoilsNothingForTheNext() throws IOException {
    try (var volume = new FileVolume(folder, _ -> {})) {
      write(volume, 7);
      Thread.currentThread().interrupt();
      assertThrows(UncheckedIOException.class, () -> read(volume, 7));
      Thread.interrupted();
      assertEquals(7, read(volume, 7));
    }
  }

  @Test
  void aDeletedFileIsNotKeptOpen() throws IOException {
    try (var volume = new FileVolume(folder, _ -> {})) {
      write(volume, 7);
      assertEquals(7, read(volume, 7));
      volume.delete("7");
      assertThrows(NoSuchFileException.class, () -> volume.fill("7", 0, ByteBuffer.allocate(1)));
    }
  }

  @Test
  void aReleasedFileIsFoundByItsNameAgain() throws IOException {
    try (var volume = new FileVolume(folder, _ -> {})) {
      write(volume, 7);
      assertEquals(7, read(volume, 7));
      Files.delete(folder.resolve("7"));

      volume.write("7", 0, ByteBuffer.allocate(Integer.BYTES).putInt(0, 8));
      volume.release("7");

      assertEquals(8, read(volume, 7));
    }
  }

  private static void write(Volume volume, int number) throws IOException {
    volume.write("" + number, 0, ByteBuffer.allocate(Integer.BYTES).putInt(0, number));
    volume.release("" + number);
  }

  private static int read(Volume volume, int number) {
    var bytes = ByteBuffer.allocate(Integer.BYTES);
    try {
      volume.fill("" + number, 0, bytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.getInt(0);
  }
}
