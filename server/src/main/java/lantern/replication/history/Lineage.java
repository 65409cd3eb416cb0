package lantern.replication.history;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.log.Entry;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;

/**
 * Some of a history's entries, oldest first, by which it can be told from another however much of
 * either is trimmed. Histories part only at a recovery or a new epoch, so the configuration keeps
 * the entries on both sides of each. A landmark at position 0, the root, names the formation that
 * the history comes from. Lanes that 0.5.0 or an earlier release formed have none.
 */
public record Lineage(List<Landmark> landmarks) {
  public static final Lineage NONE = new Lineage(List.of());

  /** Older ones are forgotten, except for the root. */
  private static final int KEPT = 32;

  public record Landmark(long position, long term, Epoch epoch) {
    public static Landmark of(Entry entry) {
      return new Landmark(entry.position(), entry.term(), entry.epoch());
    }

    /** Terms never fall along one history. */
    private boolean mayPrecede(Landmark next) {
      return position == next.position ? equals(next) : term <= next.term;
    }
  }

  /** A lane's lineage before its first entry. */
  public static Lineage rootedAt(long formation) {
    return new Lineage(List.of(new Landmark(0, 0, new Epoch(formation))));
  }

  /** The same for all the lanes that one order formed. */
  public Lineage root() {
    return through(0);
  }

  /** After a recovery or a new epoch, whose first entry follows this one. */
  public Lineage branching(Entry last, long term, Epoch epoch) {
    var kept = with(last).with(new Landmark(last.position() + 1, term, epoch)).newest(KEPT);
    return new Lineage(root().mergedWith(kept.landmarks));
  }

  public Lineage newest(int count) {
    return new Lineage(landmarks.subList(Math.max(0, landmarks.size() - count), landmarks.size()));
  }

  /** Whether the history is known to have been in this epoch. */
  public boolean knows(Epoch epoch) {
    return landmarks.stream().anyMatch(it -> it.epoch.equals(epoch));
  }

  /** Whether a recovery after that term has kept this epoch, which may thus have gone back. */
  public boolean hasKept(Epoch epoch, long afterTerm) {
    return landmarks.stream()
        .filter(it -> it.epoch.equals(epoch))
        .skip(1)
        .anyMatch(it -> it.term > afterTerm);
  }

  /** The term of the last recovery that has kept the present epoch, or 0 if none has. */
  public long lastKeepingTerm() {
    return hasKept(end().epoch, 0) ? end().term : 0;
  }

  public Lineage with(Entry entry) {
    return with(Landmark.of(entry));
  }

  private Lineage with(Landmark landmark) {
    return landmark.position == 0 ? this : new Lineage(mergedWith(List.of(landmark)));
  }

  public Lineage through(long position) {
    return new Lineage(landmarks.stream().filter(it -> it.position <= position).toList());
  }

  public Landmark end() {
    return landmarks.isEmpty() ? Landmark.of(Entry.NONE) : landmarks.getLast();
  }

  /** Only the last entry of each earlier epoch that is remembered. */
  public Lineage endsOfFormerEpochs() {
    return new Lineage(
        IntStream.range(1, landmarks.size())
            .filter(next -> !landmarks.get(next - 1).epoch.equals(landmarks.get(next).epoch))
            .mapToObj(next -> landmarks.get(next - 1))
            .filter(it -> it.position > 0)
            .toList());
  }

  /** The last position of each of the latest former epochs. A rollback guard has room for these. */
  public Map<Epoch, Long> recentEpochEnds() {
    var ends = new LinkedHashMap<Epoch, Long>();
    endsOfFormerEpochs().newest(8).landmarks.forEach(it -> ends.put(it.epoch, it.position));
    return ends;
  }

  /** Whether neither history is the start of the other. */
  public boolean partsFrom(Lineage other) {
    var all = mergedWith(other.landmarks);
    for (int i = 1; i < all.size(); i++) if (!all.get(i - 1).mayPrecede(all.get(i))) return true;
    return false;
  }

  /**
   * Whether this history was in another epoch at that position. An epoch's last entry is a
   * landmark, so the next landmark tells. A change of epoch that was not recorded looks the same.
   */
  public boolean hasOtherEpochAt(Landmark theirs) {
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

  public static Lineage read(WireReader in) {
    return new Lineage(
        in.packed(() -> new Landmark(in.count(), in.count(), new Epoch(in.int64()))));
  }

  public void write(WireWriter out) {
    out.packed(landmarks, it -> out.number(it.position).number(it.term).int64(it.epoch.value()));
  }
}
