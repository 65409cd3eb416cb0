package lantern.base.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC32C that guards entries, and every file that is made from them. */
public final class Checksum {
  private Checksum() {}

  public static int of(byte[] bytes, int offset, int length) {
    var crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** Of the remaining bytes, which it uses up. */
  public static int of(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
