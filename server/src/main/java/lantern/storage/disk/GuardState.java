package lantern.storage.disk;

import java.util.Locale;

/** Whether the rollback guard would show that the data volume has gone back to a snapshot. */
public enum GuardState {
  ON(""),
  UNWRITABLE("cannot write its rollback guard"),
  IN_MEMORY("keeps its rollback guard in memory"),

  /** As on every machine with a single disk. */
  ON_DATA_VOLUME("keeps its rollback guard on the data volume");

  private final String what;

  GuardState(String what) {
    this.what = what;
  }

  /** What follows from any state but {@link #ON}, and what to do. */
  public String advice() {
    return what
        + ", so it would not notice if its data went back to a snapshot; set CACHE_DIRECTORY to a writable folder on another disk";
  }

  /** Its name in metrics and in JSON. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
