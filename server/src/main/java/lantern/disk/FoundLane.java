package lantern.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import lantern.disk.Archive.Shelf;
import lantern.log.Ballot;
import lantern.log.Entry;

/**
 * A lane as it is found on opening: its segments, joined to what the journal says of it.
 *
 * @param tail the entries that must be in memory, through the last
 */
record FoundLane(
    Archive archive,
    Ballot ballot,
    long firstPosition,
    long committedThrough,
    List<Entry> rosters,
    List<Entry> tail) {

  /**
   * Deletes the lane's files that are of no more use.
   *
   * @param journaled empty for another home's lane, and if the journal is new or lost
   * @param isProven whether the journal holds all that it ever reported as synced
   */
  static FoundLane of(
      Shelf shelf, List<SegmentName> files, Optional<LaneChange> journaled, boolean isProven)
      throws IOException {
    long generation = journaled.map(LaneChange::generation).orElse(0L);
    for (SegmentName name : files) generation = Math.max(generation, name.generation());
    long newest = generation;
    Optional<LaneChange> current = journaled.filter(change -> change.generation() == newest);

    List<SegmentName> names = keepWanted(shelf.volume(), files, newest, current);
    long securedThrough = current.map(change -> change.fromPosition() - 1).orElse(0L);
    var scan = new SegmentScan(shelf.volume(), names, securedThrough);
    if (shelf.isHome()) {
      // The next journal lap relies on what was found, and on what was cut off staying gone.
      for (Segment segment : scan.segments()) {
        if (!segment.isSealed()) shelf.volume().sync(segment.name().logFile());
      }
    }
    if (current.isPresent() && covers(current.get(), scan)) {
      return fromJournal(shelf, scan, current.get(), isProven);
    }
    return fromSegments(shelf, scan, newest, journaled.map(LaneChange::ballot).orElse(Ballot.NONE));
  }

  private static List<SegmentName> keepWanted(
      Volume volume, List<SegmentName> files, long generation, Optional<LaneChange> journaled)
      throws IOException {
    long firstHeld = journaled.map(LaneChange::firstPosition).orElse(0L);
    var wanted = new ArrayList<SegmentName>();
    for (SegmentName name :
        files.stream().sorted(Comparator.comparingLong(SegmentName::firstPosition)).toList()) {
      if (name.generation() != generation) Segment.delete(volume, name);
      else wanted.add(name);
    }
    while (wanted.size() > 1 && wanted.get(1).firstPosition() <= firstHeld) {
      Segment.delete(volume, wanted.removeFirst());
    }
    return wanted;
  }

  /** Entries reach a segment only after the journal, so one that is behind has lost frames. */
  private static boolean covers(LaneChange journaled, SegmentScan scan) {
    if (scan.lastPosition() > journaled.lastPosition()) return false;
    if (scan.lastPosition() < journaled.fromPosition()) return true;
    Entry same = journaled.entries().get((int) (scan.lastPosition() - journaled.fromPosition()));
    return scan.last().orElseThrow().chain() == same.chain();
  }

  private static FoundLane fromJournal(
      Shelf shelf, SegmentScan scan, LaneChange journaled, boolean isProven) throws IOException {
    long secured = journaled.fromPosition() - 1;
    List<Segment> segments = scan.segments();
    long needed = Math.max(journaled.fromPosition(), journaled.firstPosition());
    if (!segments.isEmpty() && segments.getFirst().firstPosition() > needed) {
      // An earlier file never reached the disk. The journal holds both, so all is written anew.
      for (Segment segment : segments.reversed()) Segment.delete(shelf.volume(), segment.name());
      segments = List.of();
    }
    long oldest = segments.isEmpty() ? secured + 1 : segments.getFirst().firstPosition();
    long first = Math.max(oldest, journaled.firstPosition());
    long written = segments.isEmpty() ? secured : Math.max(secured, scan.lastPosition());
    var archive = new Archive(shelf, journaled.generation(), segments, written, secured);
    archive.holdFrom(first);
    var suspects = new ArrayList<>(scan.holes());
    suspects.add(scan.lastPosition() + 1);
    for (long position : suspects) {
      if (Math.max(position, first) <= written) archive.read(Math.max(position, first), 0);
    }
    boolean isWhole = first == journaled.firstPosition() && archive.damagedPosition().isEmpty();

    List<Entry> tail = journaled.entries();
    Entry last = tail.isEmpty() ? Entry.NONE : tail.getLast();
    long committed = Math.max(journaled.committedThrough(), last.committedThrough());
    committed = Math.clamp(Math.max(committed, scan.lastPosition()), 0, last.position());
    Ballot ballot =
        isProven && isWhole ? journaled.ballot() : raised(journaled.ballot(), last).unproven();
    return new FoundLane(archive, ballot, first, committed, journaled.rosters(), tail);
  }

  /** In the home this means that the journal has lost frames, or that there never were any. */
  private static FoundLane fromSegments(
      Shelf shelf, SegmentScan scan, long generation, Ballot ballot) throws IOException {
    Optional<Entry> last = scan.last();
    var rosters = new ArrayList<Entry>();
    for (Segment segment : scan.segments()) rosters.addAll(segment.map().rosters());
    // No repair brings back a header's roster. A vote needs one, as does a copy of a trimmed log.
    if (last.isEmpty() || (rosters.isEmpty() && (shelf.isHome() || scan.firstPosition() > 1))) {
      for (Segment segment : scan.segments().reversed()) {
        Segment.delete(shelf.volume(), segment.name());
      }
      var archive = new Archive(shelf, generation + 1, List.of(), 0, 0);
      Ballot kept = ballot.equals(Ballot.NONE) ? ballot : ballot.suspect();
      return new FoundLane(archive, kept, 1, 0, List.of(), List.of());
    }
    if (shelf.isHome()) shelf.volume().syncNames();
    long through = last.get().position();
    var archive = new Archive(shelf, generation, scan.segments(), through, through);
    long oldestRoster = rosters.stream().mapToLong(Entry::position).min().orElse(1);
    long first = Math.max(scan.firstPosition(), oldestRoster);
    Ballot kept = shelf.isHome() ? raised(ballot, last.get()).suspect() : Ballot.NONE;
    return new FoundLane(archive, kept, first, through, rosters, List.of(last.get()));
  }

  private static Ballot raised(Ballot ballot, Entry last) {
    return new Ballot(Math.max(ballot.term(), last.term()), ballot.boot(), ballot.ticket());
  }
}
