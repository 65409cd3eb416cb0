package lantern.replication.consensus;

import java.util.ArrayList;
import java.util.List;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * The recent stretches of a lane's time in which it wrote nothing, oldest first. No region could be
 * fed in them, and its reports may have reached nobody, so they are no part of any hold.
 */
record Outages(List<Stretch> stretches) {
  static final Outages NONE = new Outages(List.of());

  /** An election or a slow commit takes less. */
  private static final long SHORTEST_MILLIS = 5_000;

  /** Beyond this, the oldest two become one of their joint length. */
  private static final int KEPT = 8;

  record Stretch(long untilMillis, long lengthMillis) {}

  /**
   * After an entry that is written at one lane time, and follows one of another.
   *
   * @param horizonMillis the most working time that anyone counts back
   */
  Outages after(long previousMillis, long clockMillis, long horizonMillis) {
    if (clockMillis - previousMillis < SHORTEST_MILLIS) return this;
    long oldestMillis = countBack(previousMillis, horizonMillis);
    var next = new ArrayList<>(stretches);
    next.removeIf(it -> it.untilMillis <= oldestMillis);
    next.add(new Stretch(clockMillis, clockMillis - previousMillis));
    if (next.size() > KEPT) {
      long lengthMillis = next.removeFirst().lengthMillis + next.getFirst().lengthMillis;
      next.set(0, new Stretch(next.getFirst().untilMillis, lengthMillis));
    }
    return new Outages(List.copyOf(next));
  }

  /** The lane time since which the lane has worked for so long. */
  long countBack(long clockMillis, long workedMillis) {
    long sinceMillis = clockMillis - workedMillis;
    for (int i = stretches.size() - 1; i >= 0 && sinceMillis < stretches.get(i).untilMillis; i--) {
      sinceMillis -= stretches.get(i).lengthMillis;
    }
    return sinceMillis;
  }

  static Outages read(WireReader in) {
    return new Outages(in.packed(() -> new Stretch(in.int64(), in.count())));
  }

  void write(WireWriter out) {
    out.packed(stretches, it -> out.int64(it.untilMillis).number(it.lengthMillis));
  }
}
