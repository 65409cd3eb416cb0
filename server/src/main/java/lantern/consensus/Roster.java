package lantern.consensus;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import lantern.cluster.ReplicaId;
import lantern.log.Entry;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;

/**
 * A lane's voters. The newest roster in a replica's log is in force there.
 *
 * <p>An old disk looks healthy, so a seat belongs to one boot and not to a replica id. A boot that
 * cannot prove its disk current gets a new seat, and takes that seat's ticket only when it holds a
 * roster that the others committed without it. By then it has all that its earlier boots ever
 * acknowledged, and no election that they voted in can still be won. Only a vote or an
 * acknowledgement that shows the seat's ticket is counted.
 *
 * @param absences the regions that are cut off. They are kept here because every replica can read
 *     the newest roster back, however old it is.
 */
record Roster(SortedMap<ReplicaId, Seat> seats, List<Absence> absences) {
  /**
   * @param trusted the boot may take the ticket before the roster commits, because no earlier boot
   *     needs ruling out: every replica took part in the election, or the seat is a new one
   */
  record Seat(long boot, long ticket, boolean trusted) {
    static final Seat VACANT = new Seat(0, 0, false);
  }

  /** What an empty log starts from. Nobody counts, so only a recovery can elect. */
  static Roster seed(Collection<ReplicaId> ids) {
    var seats = new TreeMap<ReplicaId, Seat>();
    ids.forEach(id -> seats.put(id, Seat.VACANT));
    return new Roster(seats, List.of());
  }

  /** The seats run to the end, or to an empty name that the absences follow. */
  static Roster decode(Entry entry) {
    var in = new WireReader(entry.body());
    var seats = new TreeMap<ReplicaId, Seat>();
    while (in.hasMore()) {
      String name = in.text();
      if (name.isEmpty()) return new Roster(seats, in.list(() -> Absence.read(in)));
      seats.put(new ReplicaId(name), new Seat(in.int64(), in.int64(), in.flag()));
    }
    return new Roster(seats, List.of());
  }

  byte[] encode() {
    var out = new WireWriter();
    seats.forEach(
        (id, seat) -> out.text(id.name()).int64(seat.boot).int64(seat.ticket).flag(seat.trusted));
    if (!absences.isEmpty()) out.text("").list(absences, absence -> absence.write(out));
    return out.toBytes();
  }

  List<ReplicaId> ids() {
    return List.copyOf(seats.keySet());
  }

  Optional<Seat> seat(ReplicaId id) {
    return Optional.ofNullable(seats.get(id));
  }

  boolean has(ReplicaId id) {
    return seats.containsKey(id);
  }

  int majority() {
    return seats.size() / 2 + 1;
  }

  boolean counts(ReplicaId id, Voter voter) {
    var seat = seats.get(id);
    return seat != null && voter.ticket() != 0 && voter.ticket() == seat.ticket;
  }

  /** The highest value that a majority of the seats reach. */
  <T extends Comparable<T>> T reachedByMajority(Function<ReplicaId, T> value) {
    var values = new ArrayList<T>(seats.size());
    for (var id : seats.keySet()) values.add(value.apply(id));
    values.sort(Collections.reverseOrder());
    return values.get(majority() - 1);
  }

  Roster with(ReplicaId id, Seat seat) {
    var changed = new TreeMap<>(seats);
    changed.put(id, seat);
    return new Roster(changed, absences);
  }

  Roster without(ReplicaId id) {
    var changed = new TreeMap<>(seats);
    changed.remove(id);
    return new Roster(changed, absences);
  }

  Roster with(List<Absence> absences) {
    return new Roster(seats, absences);
  }
}
