package lantern.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.List;

/** One folder of files, for any thread. Nothing is durable until it is synced. */
public interface Volume {
  /** A folder inside this one, which is created durably if need be. */
  Volume folder(String name) throws IOException;

  /** The names in the folder, sorted. */
  List<String> list() throws IOException;

  /** The names of the folders inside this one, sorted. */
  List<String> folders() throws IOException;

  /** Fails if there is no such file. */
  long size(String file) throws IOException;

  /**
   * Letters, digits and dashes that tell a file which is never written from each copy of it. A
   * rename or a reboot leaves them as they are.
   */
  String birth(String file) throws IOException;

  /** Fewer bytes than asked for at the end of the file, and none if there is no such file. */
  ByteBuffer read(String file, long offset, int maxBytes) throws IOException;

  /**
   * Reads as much as the buffer takes or the file has, and fails if there is no such file. The file
   * may stay open for the next time.
   */
  void fill(String file, long offset, ByteBuffer into) throws IOException;

  /** A range that is good while the arena is open. */
  default ByteBuffer map(String file, long offset, int length, Arena arena) throws IOException {
    return read(file, offset, length);
  }

  /** Creates the file if need be, and keeps it open until it is released or deleted. */
  void write(String file, long offset, ByteBuffer bytes) throws IOException;

  /**
   * After a failure Linux forgets which pages were dirty, so a later success covers only what has
   * been written again.
   */
  void sync(String file) throws IOException;

  /** Cuts off whatever lies past a size. */
  void truncate(String file, long sizeBytes) throws IOException;

  /** Replaces {@code to} in one step, and releases both. False if there is no such file. */
  boolean rename(String from, String to) throws IOException;

  /** Makes the creation, renaming and deletion of files durable. */
  void syncNames() throws IOException;

  /** Closes the file, so that its next use finds it by its name. */
  void release(String file) throws IOException;

  void delete(String file) throws IOException;

  long freeBytes() throws IOException;

  long totalBytes() throws IOException;

  default ByteBuffer readAll(String file) throws IOException {
    return read(file, 0, Integer.MAX_VALUE);
  }
}
