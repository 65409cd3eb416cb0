package lantern.base.log;

import java.util.Collection;

/**
 * How much disk space a region has left, as one lane sees it.
 *
 * @param mostAreShort a majority of all its replicas are known to be full.
 * @param cannotStore the best of those that keep the lane has a full disk, or one that has stopped
 */
public record RegionRoom(boolean mostAreShort, boolean cannotStore) {
  public static final RegionRoom PLENTY = new RegionRoom(false, false);

  /** A replica that is not heard says nothing about disks, so it is in the count alone. */
  public static boolean areMostShort(Collection<Room> heard, int replicaCount) {
    return heard.stream().filter(room -> room == Room.FULL).count() > replicaCount / 2;
  }
}
