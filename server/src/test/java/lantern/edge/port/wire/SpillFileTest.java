package lantern.edge.port.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
  @Test
  void whatItHoldsCannotBeReadFromTheDisk(@TempDir Path folder) throws IOException {
    // A second name outlives the unlinking of the first.
    Path seen = Files.createFile(folder.resolve("seen"));
    Path path = Files.createLink(folder.resolve("spill"), seen);
    try (var file = new SpillFile(path, 16 << 20, () -> true)) {
      var extent = file.write("a secret".repeat(5_000).getBytes(ISO_8859_1));
      var answer = new CompletableFuture<Optional<ByteBuffer>>();
      extent.read(32_000, 8, answer::complete);
      assertEquals("a secret", ISO_8859_1.decode(answer.join().orElseThrow()).toString());
      assertTrue(Files.size(seen) >= 40_000);
      assertFalse(Files.readString(seen, ISO_8859_1).contains("secret"));
    }
  }
}
