package lantern.storage.index;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Random;

/** What a bad disk does to a file, in place. */
final class Damage {
  private Damage() {}

  static void flipByte(Path path, Random random) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = random.nextLong(file.length());
      file.seek(offset);
      int old = file.read();
      file.seek(offset);
      file.write(old ^ (1 + random.nextInt(255)));
    }
  }

  static void cutShort(Path path, Random random) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(random.nextLong(file.length()));
    }
  }
}
