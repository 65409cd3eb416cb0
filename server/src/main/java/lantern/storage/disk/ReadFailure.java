package lantern.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** What a failed read says about a file. Only {@link #DAMAGE} is a reason to give anything up. */
public enum ReadFailure {
  /** The file is gone, is short, or has the wrong checksum. */
  DAMAGE,
  /** The device gave an error. That may be a bad sector, or may pass. */
  DEVICE,
  /** The file could not be opened, as for its permissions or for want of a descriptor. */
  ACCESS;

  /** The bytes were read, and are wrong. */
  public static final class Damaged extends IOException {
    public Damaged(String message) {
      super(message);
    }
  }

  /** Stops a start, since what is done on opening must not rest on a file that was not read. */
  public static final class Unreadable extends IOException {
    Unreadable(Volume folder, String file, IOException cause) {
      super(
          ("cannot read %s/%s (%s). Mend the cause and start again. Only if the file can never be"
                  + " read again, move it out of the folder, and it will count as lost")
              .formatted(folder, file, cause),
          cause);
    }
  }

  public static ReadFailure of(IOException failure) {
    return switch (failure) {
      case Damaged _, EOFException _, NoSuchFileException _ -> DAMAGE;
      case FileSystemException _ -> ACCESS;
      default -> DEVICE;
    };
  }

  /** For opening: returns if the failure is damage, and otherwise refuses the folder. */
  public static void refuseUnlessDamage(Volume folder, String file, IOException failure)
      throws Unreadable {
    if (failure instanceof Unreadable named) throw named;
    if (of(failure) != DAMAGE) throw new Unreadable(folder, file, failure);
  }
}
