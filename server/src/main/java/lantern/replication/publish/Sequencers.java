package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import lantern.base.admission.QueueGauge;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.replication.consensus.Leaders;

/** Has the lanes that this replica leads write together, to share packets and an fsync. */
final class Sequencers {
  private static final long IN_SIGHT_NANOS = MILLISECONDS.toNanos(3);

  private final List<Sequencer> sequencers;
  private final Leaders leaders;
  private final Cadence cadence;
  private final QueueGauge gauge = new QueueGauge();
  private int newEvents;

  /**
   * @param notStored takes back a proposal that this replica will certainly never store
   */
  Sequencers(
      List<Lane> homeLanes,
      Leaders leaders,
      int replicas,
      int overlapFromBytes,
      Registrar.Office office,
      Consumer<Proposal> notStored,
      long nowNanos) {
    this.sequencers =
        homeLanes.stream()
            .map(
                lane ->
                    new Sequencer(
                        lane,
                        homeLanes.size(),
                        overlapFromBytes,
                        office,
                        gauge,
                        notStored,
                        nowNanos))
            .toList();
    this.leaders = leaders;
    this.cadence = new Cadence(replicas, nowNanos);
  }

  void setReplicas(int replicas) {
    cadence.setReplicas(replicas);
  }

  void add(Proposal proposal, long nowNanos) {
    sequencers.get(proposal.lane.number()).add(proposal, nowNanos);
    newEvents += proposal.drafts.size();
  }

  /** Answers what has committed. Call it before each turn. */
  void settle(long nowNanos) {
    sequencers.forEach(sequencer -> sequencer.settle(nowNanos));
  }

  /**
   * Writes what is due, and returns the latest time for the next turn.
   *
   * @param stretch of the gap to the next batch
   */
  long turn(boolean isHomeLost, int stretch, long nowNanos) {
    cadence.noteArrivals(newEvents);
    newEvents = 0;
    boolean due = nowNanos >= cadence.dueAtNanos();
    // Followers show an event once they hear of its commit, so that waits only for a batch in
    // sight.
    boolean soon = cadence.dueAtNanos() - nowNanos <= IN_SIGHT_NANOS;
    boolean batchWaits = false;
    for (int lane = 0; lane < sequencers.size(); lane++) {
      var sequencer = sequencers.get(lane);
      var appender = leaders.appender(lane).orElse(null);
      if (appender == null) {
        sequencer.giveBack();
        continue;
      }
      sequencer.shed(appender, isHomeLost, nowNanos);
      sequencer.writeIfPrepared(appender, nowNanos);
      if (sequencer.awaitsWorker()) {
        appender.expectBatch();
      } else if (sequencer.chanceToPrepare(appender, nowNanos).orElse(null)
          instanceof List<Entry> unapplied) {
        if (due || sequencer.hasFullBatch()) {
          sequencer.prepare(unapplied, appender, nowNanos);
          appender.expectBatch();
          cadence.noteBatch(stretch, nowNanos);
          gauge.setGap(cadence.dueAtNanos() - nowNanos);
        } else {
          if (soon) appender.expectBatch();
          batchWaits = true;
        }
      }
    }
    return batchWaits ? cadence.dueAtNanos() : Long.MAX_VALUE;
  }
}
