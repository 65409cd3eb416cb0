package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import lantern.storage.disk.Segments.Context;

/**
 * Remembers where a lane's entries began when its oldest were found lost, as the name of an empty
 * file. Once some have been fetched again, nothing else tells the rest from any other hole.
 */
final class LostStart {
  private static final String SUFFIX = ".lost";

  private LostStart() {}

  /**
   * Returns the position after the lost start, or 0 if there is none or it cannot be noted.
   *
   * @param first where the log should begin
   * @param oldest where its files do
   */
  static long note(Context context, long generation, long first, long oldest) {
    String ofLane = context.lane() + ".";
    String ofGeneration = ofLane + generation + ".";
    var volume = context.volume();
    try {
      long after = oldest > first ? oldest : 0;
      for (String file : volume.list()) {
        if (!file.startsWith(ofLane) || !file.endsWith(SUFFIX)) continue;
        String position = file.replace(ofGeneration, "").replace(SUFFIX, "");
        long noted = position.matches("[0-9]{1,18}") ? Long.parseLong(position) : 0;
        if (noted > first) after = Math.max(after, noted);
        else volume.delete(file);
      }
      if (oldest > first) {
        String file = ofGeneration + after + SUFFIX;
        volume.write(file, 0, ByteBuffer.allocate(0));
        volume.sync(file);
        volume.release(file);
        volume.syncNames();
      }
      return after;
    } catch (IOException failure) {
      DiskHealth.LOG.log(System.Logger.Level.WARNING, "Cannot note a lost start: {0}", failure);
      return 0;
    }
  }
}
