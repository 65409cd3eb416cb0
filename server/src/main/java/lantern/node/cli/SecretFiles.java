package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import lantern.base.access.Authority;
import lantern.base.config.ConfigException;

/** How {@code lantern init} writes its files. */
final class SecretFiles {
  private SecretFiles() {}

  /** A key with no certificate may be the operator's own, whose certificate is yet to come. */
  static boolean lacksPair(Path cert, Path key) {
    if (Files.exists(cert)) return false;
    if (Files.notExists(key)) return true;
    throw new ConfigException(
        "%s is missing; put it back, or move %s away to have a new pair made".formatted(cert, key));
  }

  /** The key goes first, so that an interrupted run leaves no certificate without one. */
  static void write(Authority.Issued issued, Path cert, Path key) throws IOException {
    write(key, issued.key());
    write(cert, issued.cert());
  }

  static void write(Path file, String text) throws IOException {
    write(file, text.getBytes(UTF_8));
  }

  /** In one step, since a replica may be reading it, and for the owner's eyes only. */
  static void write(Path file, byte[] contents) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Path draft = Files.createTempFile(folder, ".", ".new", ownerOnly);
    Files.move(Files.write(draft, contents, SYNC), file, ATOMIC_MOVE);
  }
}
