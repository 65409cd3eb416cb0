package lantern.sim;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Room;
import lantern.node.replica.CopyAges;
import lantern.node.replica.HomeNotes;
import lantern.storage.disk.SimulatedDisk;

/** A replica's host: a disk, a clock, and the process when one runs. */
public final class Machine extends Host {
  private static final long USUAL_SYNC_NANOS = MICROSECONDS.toNanos(800);
  private static final String MARK = "lanes/restored";
  private static final long AILING_NANOS = MILLISECONDS.toNanos(250);

  /**
   * A copy of a disk.
   *
   * @param life the highest that its folder can have
   */
  public record Snapshot(
      Map<String, byte[]> files, Map<String, Long> births, long markedToken, int life) {
    public Snapshot(Map<String, byte[]> files, Map<String, Long> births, long markedToken) {
      this(files, births, markedToken, 1);
    }

    /** What is left when this is copied over another, and nothing is deleted. */
    public Snapshot over(Snapshot under) {
      var mixed = new TreeMap<>(under.files);
      mixed.putAll(files);
      return new Snapshot(mixed, births, markedToken, Math.min(life, under.life));
    }
  }

  public final SimulatedDisk disk;

  /** Those of the process that runs, or that ran last. */
  public final Map<LaneId, WatchedLog> logs = new LinkedHashMap<>();

  /** Null while down. */
  public Instance process;

  /** How far its wall clock is behind the others'. */
  public long wallBehindMillis;

  public long syncNanos = USUAL_SYNC_NANOS;

  /** The longest that a worker thread waits for a processor. */
  long wakeNanos = MICROSECONDS.toNanos(60);

  /** How much longer the threads that apply entries take over each round. */
  public long applyNanos;

  boolean areReadsHung;

  /** What each read or write takes. */
  long accessNanos;

  /** What the disk says of its free space. Writes fail only if the volume is really full. */
  public Room room = Room.PLENTY;

  /** Its files were changed behind its back, power failed, or it died in installing a snapshot. */
  public boolean wasHarmed;

  /** Its own home's files were damaged. That may lie unseen for good. */
  boolean wasDamaged;

  /** It has inherited the backups of a machine that was damaged. */
  boolean hasDamagedBackups;

  /** Its disk has been emptied or put back at some time. */
  boolean wasReplaced;

  /** It is new or has lost data, and has not yet been confirmed in every lane. */
  boolean diskIsBad = true;

  /** Its disk has been put back to a snapshot or a backup at some time. */
  boolean wasRestored;

  /** Its home has been given other machines, or it was never one of them. */
  boolean isOld;

  /** It belongs to a {@link StandbySite}. */
  boolean isStandby;

  /** Its folder is from before its home's life was raised, and nobody has marked it. */
  boolean hasOldFolder;

  /** It runs without {@code --form}, whatever the others do. */
  boolean awaitsOrder;

  private final List<Runnable> waitingForDisk = new ArrayList<>();
  private int diskHangs;
  private List<CopyAges.Age> copyAges = List.of();
  private List<HomeNotes.Note> notes = List.of();
  private long restoredToken;

  Machine(World world, int number, ReplicaId id) {
    super(world, number, id, world.topology.regionOf(id));
    this.disk = new SimulatedDisk(world.random.split(), world.settings.tinyDisks());
    disk.volume.claimedFree = free -> Math.min(free, claimedFreeBytes());
  }

  @Override
  public Program running() {
    return process;
  }

  /** From its next start, its config file lists only these replicas in its own region. */
  public Machine listing(List<Machine> replicas) {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    world.topology.regions().forEach(it -> regions.put(it, world.topology.replicas(it)));
    regions.put(region, replicas.stream().map(it -> it.id).toList());
    ownFile =
        new Topology(regions, world.topology.laneCounts(), world.topology.layout())
            .with(file().lives());
    return this;
  }

  public boolean hasCommittedItsHome() {
    return logs.entrySet().stream()
        .anyMatch(it -> it.getKey().home().equals(region) && it.getValue().committedThrough() > 0);
  }

  public boolean isUp() {
    return process != null;
  }

  /** No other replica is in its column. */
  boolean isAlone() {
    var column = world.topology.presumedColumn(id);
    return world.topology.neighbours(id).stream()
        .map(world.topology::presumedColumn)
        .noneMatch(column::equals);
  }

  /** It stays down if it refuses its folder. */
  public Machine start() {
    off = false;
    if (process != null) return this;
    readFile();
    try {
      process = new Instance(this);
      process.replica.copyAges().recall(copyAges);
      process.replica.notes().recall(notes);
    } catch (IOException refusal) {
      world.trace(this + " refuses its folder: " + refusal.getMessage());
      world.count("starts refused");
    }
    return this;
  }

  /** Peers see their connections close. The disk can prove that it is current. */
  public Machine kill() {
    if (process == null) return this;
    for (var lane : process.lanes) {
      wasHarmed |= logs.get(lane.id()).wasInstalled && !lane.survivesRestart();
    }
    List.copyOf(process.ends).forEach(Wires.End::close);
    copyAges = process.replica.copyAges().toKeep();
    notes = process.replica.notes().toKeep();
    process.end();
    process = null;
    return this;
  }

  /** Peers see only silence, and the proof of the disk is gone. */
  public Machine cutPower() {
    if (process != null) List.copyOf(process.ends).forEach(Wires.End::reset);
    kill();
    off = true;
    resetClock();
    copyAges = List.of();
    wasHarmed = true;
    disk.losePower();
    return this;
  }

  public Machine wipe() {
    return replaceDisk(() -> disk.volume.restore(Map.of()));
  }

  public Snapshot snapshot() {
    int life = hasOldFolder ? 1 : file().life(region);
    return new Snapshot(disk.volume.copy(), disk.volume.births(), disk.marker.token, life);
  }

  /**
   * The operator stops it, and marks its folder as restored. An empty one has no place for that.
   */
  public Machine mark() {
    var files = new TreeMap<>(kill().disk.volume.copy());
    if (files.isEmpty()) return wipe();
    var births = new TreeMap<>(disk.volume.births());
    files.put(MARK, new byte[0]);
    births.put(MARK, 0L);
    wasRestored = true;
    return replaceDisk(() -> disk.volume.revert(files, births));
  }

  /** As {@link #restoreDataVolume}, but the system disk shows nothing either. */
  public Machine restoreBlocks(Snapshot snapshot) {
    restoreDataVolume(snapshot).disk.rollbackGuard.clear();
    return this;
  }

  /**
   * The device goes back to a snapshot. Nothing on it shows that. Beside a marker that was put back
   * too it would pass for a restart, which the promises exclude, so such a marker is removed.
   */
  public Machine restoreDataVolume(Snapshot snapshot) {
    if (disk.marker.token == restoredToken) disk.marker.token = 0;
    return putBack(snapshot, () -> disk.volume.revert(snapshot.files, snapshot.births));
  }

  /** The files are copied back from a backup, and so is the marker. */
  public Machine restore(Snapshot snapshot) {
    putBack(snapshot, () -> disk.volume.restore(snapshot.files));
    disk.rollbackGuard.clear(); // As on a new machine, so that only the folder shows the copy.
    disk.marker.token = restoredToken = snapshot.markedToken;
    return this;
  }

  /** The whole machine goes back to a snapshot, memory and all, and only its clock shows that. */
  public Machine revert(Snapshot snapshot) {
    restoreBlocks(snapshot);
    disk.marker.token = restoredToken = snapshot.markedToken;
    disk.marker.hasClockLeapt = true;
    return this;
  }

  /** No sync returns until the result is run, and a thread that reads or writes stops too. */
  public Runnable hangDisk() {
    diskHangs++;
    return () -> {
      if (--diskHangs > 0) return;
      var waiting = List.copyOf(waitingForDisk);
      waitingForDisk.clear();
      waiting.forEach(step -> world.time.after(0, step));
    };
  }

  /** Its workers wait up to this much longer for each task, until the result is run. */
  public Runnable slowThreads(long nanos) {
    wakeNanos += nanos;
    return () -> wakeNanos -= nanos;
  }

  /** The thread that reads old entries for the core starts nothing until the result is run. */
  public Runnable hangReads() {
    areReadsHung = true;
    return () -> areReadsHung = false;
  }

  boolean mayBeSuspect() {
    return diskIsBad || wasDamaged || hasOldFolder;
  }

  public boolean isDiskHung() {
    return diskHangs > 0;
  }

  boolean isDiskAiling() {
    return isDiskHung()
        || syncNanos > AILING_NANOS
        || (isUp() && (process.disk.room() != Room.PLENTY || isChokedBySlowAccess()));
  }

  /** A round of writes touches each lane's file, and this one is so slow that appends must wait. */
  private boolean isChokedBySlowAccess() {
    return syncNanos + process.lanes.size() * accessNanos > AILING_NANOS
        && process.lanes.stream().anyMatch(lane -> !lane.log().canAppend());
  }

  void whenDiskAnswers(Runnable step) {
    if (isDiskHung()) waitingForDisk.add(step);
    else step.run();
  }

  @Override
  public String toString() {
    return isOld ? "%s (%s, #%d)".formatted(id, isStandby ? "standby" : "old", number) : id.name();
  }

  private Machine putBack(Snapshot snapshot, Runnable replacement) {
    replaceDisk(replacement);
    wasDamaged |= hasDamagedBackups;
    hasOldFolder = snapshot.life < world.topology.life(region);
    wasRestored = true;
    return this;
  }

  private Machine replaceDisk(Runnable replacement) {
    kill();
    copyAges = List.of();
    notes = List.of();
    hasOldFolder = false;
    wasReplaced = true;
    diskIsBad = true;
    wasHarmed = true;
    replacement.run();
    return this;
  }

  private long claimedFreeBytes() {
    return switch (room) {
      case PLENTY -> Long.MAX_VALUE;
      case SHORT -> 2L << 30;
      case FULL -> 1 << 20;
    };
  }
}
