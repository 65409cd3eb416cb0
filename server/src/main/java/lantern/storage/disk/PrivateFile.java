package lantern.storage.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** A file of this user's, in a folder that other users may share. */
final class PrivateFile {
  private PrivateFile() {}

  /**
   * Opens or creates it, unless another user made it.
   *
   * @param ownFile one that this user made
   */
  static FileChannel open(Path path, Path ownFile) throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    var channel = FileChannel.open(path, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), ownerOnly);
    try {
      if (Files.getOwner(path).equals(Files.getOwner(ownFile))) return channel;
      throw new IOException(path + " belongs to another user");
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }
}
