package lantern.replication.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.log.Entry;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;

/**
 * Some of a history's entries, oldest first, by which it can be told from another however much of
 * either is trimmed. Histories part only at a recovery or a new epoch, so the configuration keeps
 * the entries on both sides of each.
 */
record Lineage(List<Landmark> landmarks) {
  static final Lineage NONE = new Lineage(List.of());

  /** Older ones are forgotten. */
  private static final int KEPT = 32;

  record Landmark(long position, long term, Epoch epoch) {
    static Landmark of(Entry entry) {
      return new Landmark(entry.position(), entry.term(), entry.epoch());
    }

    /** Terms never fall along one history. */
    private boolean mayPrecede(Landmark next) {
      return position == next.position ? equals(next) : term <= next.term;
    }
  }

  /** After a recovery or a new epoch, whose first entry follows this one. */
  Lineage branching(Entry last, long term, Epoch epoch) {
    var all = with(Landmark.of(last)).with(new Landmark(last.position() + 1, term, epoch));
    int count = all.landmarks.size();
    return new Lineage(all.landmarks.subList(Math.max(0, count - KEPT), count));
  }

  Lineage with(Landmark landmark) {
    return landmark.position == 0 ? this : new Lineage(mergedWith(List.of(landmark)));
  }

  Lineage through(long position) {
    return new Lineage(landmarks.stream().filter(it -> it.position <= position).toList());
  }

  Landmark end() {
    return landmarks.isEmpty() ? Landmark.of(Entry.NONE) : landmarks.getLast();
  }

  /** Whether neither history is the start of the other. */
  boolean partsFrom(Lineage other) {
    var all = mergedWith(other.landmarks);
    for (int i = 1; i < all.size(); i++) if (!all.get(i - 1).mayPrecede(all.get(i))) return true;
    return false;
  }

  /**
   * Whether this history was in another epoch at that position. An epoch's last entry is a
   * landmark, so the next landmark tells. A change of epoch that was not recorded looks the same.
   */
  boolean hasOtherEpochAt(Landmark theirs) {
    return landmarks.stream()
        .filter(it -> it.position >= theirs.position)
        .limit(1)
        .anyMatch(it -> !it.epoch.equals(theirs.epoch));
  }

  private List<Landmark> mergedWith(List<Landmark> others) {
    return Stream.concat(landmarks.stream(), others.stream())
        .distinct()
        .sorted(Comparator.comparingLong(Landmark::position))
        .toList();
  }

  static Lineage read(WireReader in) {
    return new Lineage(
        in.packed(() -> new Landmark(in.count(), in.count(), new Epoch(in.int64()))));
  }

  void write(WireWriter out) {
    out.packed(landmarks, it -> out.number(it.position).number(it.term).int64(it.epoch.value()));
  }
}
