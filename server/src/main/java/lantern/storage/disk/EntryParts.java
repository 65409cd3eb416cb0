package lantern.storage.disk;

import java.nio.ByteBuffer;

/** Reads pieces of a lane's committed entries. */
public interface EntryParts {
  /**
   * Fills a buffer with an entry's bytes from an offset on. They may be unchecked: the caller keeps
   * a checksum of its own. False if they cannot be read.
   */
  boolean readPart(long position, int offset, ByteBuffer into);
}
