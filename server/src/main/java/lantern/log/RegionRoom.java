package lantern.log;

import java.util.Collection;

/**
 * How much disk space a region has left.
 *
 * @param mostAreShort a majority of all its replicas are known to be short of room, or full
 * @param allAreFull none of those that can be heard has room
 */
public record RegionRoom(boolean mostAreShort, boolean allAreFull) {
  public static final RegionRoom PLENTY = new RegionRoom(false, false);

  /** A replica that is not heard says nothing about disks, so it is in the count alone. */
  public static RegionRoom of(Collection<Room> heard, int replicaCount) {
    return new RegionRoom(
        heard.stream().filter(room -> room != Room.PLENTY).count() > replicaCount / 2,
        heard.stream().allMatch(room -> room == Room.FULL));
  }
}
