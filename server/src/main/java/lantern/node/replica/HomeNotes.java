package lantern.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.base.log.LogId;
import lantern.base.log.Testimony;
import lantern.base.topic.Epoch;
import lantern.replication.history.Mandates;

/** Carries across a restart what this replica knows of other homes, and has in no log. */
public final class HomeNotes {
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(500);

  /** The last committed entry of a copy that was dropped. */
  public record End(long epoch, long position, long chain, long term) {
    private Testimony testimony() {
      return new Testimony.Saw(new LogId(new Epoch(epoch), position, chain), term);
    }
  }

  /**
   * @param voters see {@link Mandates#reportedVoters}
   */
  public record Note(String home, int lane, int voters, List<End> ends) {
    public Note {
      ends = List.copyOf(ends);
    }

    private boolean isOf(LaneId id) {
      return id.number() == lane && id.home().name().equals(home);
    }
  }

  private final Topology topology;
  private final List<Lane> lanes;
  private final Mandates mandates;
  private long reviewAtNanos;
  private volatile List<Note> notes = List.of();

  HomeNotes(Topology topology, List<Lane> lanes, Mandates mandates, long nowNanos) {
    this.topology = topology;
    this.lanes = lanes;
    this.mandates = mandates;
    this.reviewAtNanos = nowNanos;
  }

  /** What the next process should be given. Safe on any thread. */
  public List<Note> toKeep() {
    return notes;
  }

  /** Takes what an earlier process kept. Call it before the first turn. */
  public void recall(List<Note> kept) {
    notes = List.copyOf(kept);
    for (var note : kept) {
      for (var id : topology.lanes()) {
        if (note.isOf(id) && note.voters > 0) mandates.recallVoters(id, note.voters);
      }
      for (var lane : lanes) {
        if (note.isOf(lane.id())) note.ends.forEach(end -> lane.recollect(end.testimony()));
      }
    }
  }

  /** It sets no time of its own. */
  void turn(long nowNanos) {
    if (nowNanos - reviewAtNanos < 0) return;
    reviewAtNanos = nowNanos + REVIEW_NANOS;
    notes =
        topology.lanes().stream()
            .map(this::noteOn)
            .filter(note -> note.voters > 0 || !note.ends.isEmpty())
            .toList();
  }

  private Note noteOn(LaneId id) {
    var ends = new ArrayList<End>();
    for (var lane : lanes) {
      if (!lane.id().equals(id)) continue;
      for (var testimony : lane.testimonies()) {
        if (testimony instanceof Testimony.Saw(var entry, long term)) {
          ends.add(new End(entry.epoch().value(), entry.position(), entry.chain(), term));
        }
      }
    }
    return new Note(id.home().name(), id.number(), mandates.reportedVoters(id), ends);
  }
}
