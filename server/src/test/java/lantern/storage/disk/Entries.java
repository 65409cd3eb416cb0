package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.topic.Epoch;

/** Entries whose contents follow from their position and size alone. */
final class Entries {
  private Entries() {}

  static Entry after(Entry previous, int bodyBytes) {
    return after(previous, bodyBytes, 100);
  }

  static Entry after(Entry previous, int bodyBytes, int laterMillis) {
    long position = previous.position();
    byte[] body = new byte[bodyBytes];
    new SplittableRandom(position).nextBytes(body);
    var kind = position == 0 ? Entry.Kind.CONFIGURATION : Entry.Kind.BATCH;
    var stamp =
        new Entry.Stamp(
            new Epoch(7), 1, previous.clockMillis() + laterMillis, position, position, 0);
    return previous.next(bodyBytes == 0 ? Entry.Kind.NO_OP : kind, stamp, 0, body);
  }

  static List<Entry> add(LaneLog log, int count, int bodyBytes) {
    return add(log, count, bodyBytes, 100);
  }

  /** Appends and commits. */
  static List<Entry> add(LaneLog log, int count, int bodyBytes, int everyMillis) {
    var added = new ArrayList<Entry>();
    for (int i = 0; i < count; i++) {
      added.add(after(log.last(), bodyBytes, everyMillis));
      log.append(added.getLast());
      log.commit(log.last().position());
    }
    return added;
  }

  static List<Entry> of(LaneLog.Read read) {
    return assertInstanceOf(LaneLog.Read.Entries.class, read).entries();
  }

  static List<Long> chains(List<Entry> entries) {
    return entries.stream().map(Entry::chain).toList();
  }
}
