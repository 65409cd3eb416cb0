package lantern.base.log;

/**
 * An entry is sound by its checksum, but in a format that this release lacks. That is no damage, so
 * nothing may be cut, repaired or skipped for it. The process stops instead.
 */
public final class NewerFormat extends RuntimeException {
  public NewerFormat(long position, String what) {
    super(
        "entry %d of a lane has %s, which this release cannot read. Run a newer Lantern"
            .formatted(position, what));
  }
}
