package lantern.storage.disk;

import java.io.IOException;

/** Work on one lane's files. */
interface LaneWork {
  void run(DiskLog lane) throws IOException;

  /** One lane's failure must not keep the others from giving space back. */
  static void onEach(Iterable<DiskLog> lanes, LaneWork work) throws IOException {
    IOException failure = null;
    for (DiskLog lane : lanes) {
      try {
        work.run(lane);
      } catch (IOException each) {
        failure = each;
      }
    }
    if (failure != null) throw failure;
  }
}
