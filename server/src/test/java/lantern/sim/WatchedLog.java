package lantern.sim;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import lantern.base.cluster.LaneId;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.LaneLog;
import lantern.base.topic.Epoch;

/** A real log that shows the judge what is written to it, synced and committed. */
public final class WatchedLog implements LaneLog {
  private final Machine machine;
  private final Judge judge;
  private final LaneId lane;
  private final LaneLog log;
  private long shownSyncedThrough;

  /** It held entries, and has been emptied with nothing to take their place. */
  public boolean wasDropped;

  /** This process has replaced it with a snapshot. */
  public boolean wasInstalled;

  WatchedLog(Machine machine, LaneId lane, LaneLog log) {
    this.machine = machine;
    this.judge = machine.world.judge;
    this.lane = lane;
    this.log = log;
    shownSyncedThrough = log.committedThrough();
  }

  void showSynced() {
    while (shownSyncedThrough < log.syncedThrough()) {
      log.recent(++shownSyncedThrough).ifPresent(entry -> judge.synced(machine, entry));
    }
  }

  private void showCommitted(Entry newest) {
    machine.world.fenceJudge.committed(machine, lane);
    machine.world.sealJudge.committed(lane, newest);
    judge.committed(machine, lane, newest);
  }

  @Override
  public void append(Entry entry) {
    judge.written(machine, lane, entry);
    machine.world.orders.written(machine, lane, entry);
    machine.world.sealJudge.written(entry);
    log.append(entry);
  }

  @Override
  public void truncateAfter(long position) {
    shownSyncedThrough = Math.min(shownSyncedThrough, position);
    log.truncateAfter(position);
  }

  @Override
  public void commit(long throughPosition) {
    if (throughPosition > log.committedThrough()) {
      showCommitted(log.recent(throughPosition).orElseThrow());
    }
    log.commit(throughPosition);
  }

  @Override
  public void clear() {
    machine.world.trace(machine + " clears " + lane + " at " + log.last().position());
    machine.world.relayJudge.noteLoss(machine, lane);
    wasDropped |= log.last().position() > 0;
    shownSyncedThrough = 0;
    log.clear();
  }

  @Override
  public void startAt(Entry first, Entry configuration) {
    machine.world.trace(machine + " installs a snapshot of " + lane + " at " + first.position());
    machine.world.count("lanes copied whole, past trimmed entries");
    wasDropped = false;
    wasInstalled = true;
    shownSyncedThrough = first.position();
    showCommitted(first);
    log.startAt(first, configuration);
  }

  @Override
  public void repair(Epoch history, List<Entry> entries) {
    machine.world.count("stretches of a log repaired");
    log.repair(history, entries);
  }

  @Override
  public long firstPosition() {
    return log.firstPosition();
  }

  @Override
  public Entry last() {
    return log.last();
  }

  @Override
  public long committedThrough() {
    return log.committedThrough();
  }

  @Override
  public long syncedThrough() {
    return log.syncedThrough();
  }

  @Override
  public Optional<Entry> recent(long position) {
    return log.recent(position);
  }

  @Override
  public Read read(long fromPosition, int maxBytes) {
    return log.read(fromPosition, maxBytes);
  }

  @Override
  public Optional<Entry> configurationAt(long position) {
    return log.configurationAt(position);
  }

  @Override
  public long reachedAsOf(long clockMillis) {
    return log.reachedAsOf(clockMillis);
  }

  @Override
  public boolean canAppend() {
    return log.canAppend();
  }

  @Override
  public boolean hasRoom() {
    return log.hasRoom();
  }

  @Override
  public void trimBefore(long position) {
    log.trimBefore(position);
  }

  @Override
  public HardState hardState() {
    return log.hardState();
  }

  @Override
  public void store(HardState hardState) {
    log.store(hardState);
  }

  @Override
  public void noteEpochEnds(Map<Epoch, Long> lastPositions) {
    log.noteEpochEnds(lastPositions);
  }

  @Override
  public boolean isHardStateSynced() {
    return log.isHardStateSynced();
  }

  @Override
  public long cutShortOf() {
    return log.cutShortOf();
  }

  @Override
  public long afterGap() {
    return log.afterGap();
  }

  @Override
  public OptionalLong damagedPosition() {
    return log.damagedPosition();
  }

  @Override
  public boolean isUnread(long position) {
    return log.isUnread(position);
  }

  @Override
  public boolean isBeyondRepair() {
    return log.isBeyondRepair();
  }
}
