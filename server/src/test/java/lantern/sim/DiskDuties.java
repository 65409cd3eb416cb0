package lantern.sim;

import lantern.base.cluster.Region;

/**
 * Holds one worker thread to the rule that housekeeping never keeps a commit waiting. Commits wait
 * for whichever threads write or sync the write-ahead log or the home's segments.
 */
final class DiskDuties {
  private final String homePrefix;
  private boolean servesCommits;
  private boolean keepsHouse;

  DiskDuties(Region home) {
    this.homePrefix = "lanes/" + home + ".";
  }

  void wrote(String path) {
    note(isForCommits(path), false);
  }

  void synced(String path) {
    note(isForCommits(path), isSegment(path) && !isForCommits(path));
  }

  void deleted(String path) {
    note(false, isSegment(path));
  }

  private void note(boolean isForCommits, boolean isHousekeeping) {
    servesCommits |= isForCommits;
    keepsHouse |= isHousekeeping;
    Judge.require(
        !(servesCommits && keepsHouse),
        "a thread that commits wait for deletes no segment, and syncs none of another home");
  }

  private boolean isForCommits(String path) {
    return path.startsWith("lanes/journal-") || (isSegment(path) && path.startsWith(homePrefix));
  }

  private static boolean isSegment(String path) {
    return path.endsWith(".log");
  }
}
