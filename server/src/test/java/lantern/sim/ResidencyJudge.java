package lantern.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.peer.Service;
import lantern.replication.relay.Inspection;

/**
 * Reads every frame and datagram that leaves for another region, and holds it against the config
 * files at both ends. It searches the raw bytes for topics' names and digests, so it also finds a
 * leak in a message that it has never heard of.
 */
public final class ResidencyJudge implements Watcher {
  /** What was ordered or queued under a wider list may still leave for this long. */
  private static final long DRAINS_NANOS = SECONDS.toNanos(5);

  /** The lists that one machine has had in force. */
  private static final class Lists {
    final Map<Residency, Long> endedAtNanos = new HashMap<>();
    Residency present;

    Lists(Machine machine) {
      present = machine.file().residency();
    }
  }

  private final World world;
  private final Map<String, Region> traces = new HashMap<>();
  private final Map<Integer, Region> homesByLaneKey = new HashMap<>();
  private final Map<Machine, Lists> lists = new HashMap<>();

  public ResidencyJudge(World world) {
    this.world = world;
    for (var topic : world.topics) {
      byte[] digest = ByteBuffer.allocate(Long.BYTES).putLong(topic.digestHigh()).array();
      traces.put(new String(digest, ISO_8859_1), topic.home());
      traces.put(topic.project(), topic.home());
      traces.put(topic.home() + "/_lantern/notes", topic.home());
    }
    world.topology.lanes().forEach(lane -> homesByLaneKey.put(Inspection.keyOf(lane), lane.home()));
    world.watchers.add(this);
  }

  /** The files that show anything of that home's topics. */
  public List<String> filesOf(Region home, Machine machine) {
    var volume = machine.disk.volume;
    return volume.paths().stream()
        .filter(it -> homesIn(volume.bytesOf(it)).contains(home))
        .toList();
  }

  /** Waits for every disk to lose what its region does not keep. */
  public void requireCleanDisks() {
    requireCleanDisks(world.machines);
  }

  /** They must all be running. */
  void requireCleanDisks(List<Machine> machines) {
    for (var machine : machines) {
      for (var home : world.topology.regions()) {
        if (machine.process.keeps(home)) continue;
        world.runUntil(
            "no disk holds a home that its region does not keep: " + home + " on " + machine,
            () -> filesOf(home, machine).isEmpty());
      }
    }
  }

  @Override
  public void turned(Instance process) {
    var its = lists.computeIfAbsent(process.machine, Lists::new);
    var present = process.topology.residency();
    if (!present.equals(its.present)) its.endedAtNanos.put(its.present, world.time.nowNanos());
    its.present = present;
  }

  @Override
  public void sent(Machine from, Machine to, Service service, byte[] frame, boolean abandoned) {
    if (!from.region.equals(to.region)) judge(from, to, homesIn(frame), "frames");
  }

  @Override
  public void sent(Machine from, Machine to, byte[] datagram) {
    var homes = homesIn(datagram);
    // A piece from the middle of an entry may name no topic.
    Inspection.read(
        datagram, _ -> {}, _ -> {}, _ -> {}, it -> homes.add(homesByLaneKey.get(it.laneKey())));
    judge(from, to, homes, "datagrams");
  }

  private Set<Region> homesIn(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    var homes = new HashSet<Region>();
    traces.forEach(
        (trace, home) -> {
          if (text.contains(trace)) homes.add(home);
        });
    return homes;
  }

  private void judge(Machine from, Machine to, Set<Region> homes, String what) {
    for (var home : homes) {
      if (allows(from, to.region, home) && allows(to, to.region, home)) continue;
      Judge.require(
          false,
          "no unlisted region is sent a home's events: %s from %s to %s".formatted(home, from, to));
    }
    if (!homes.isEmpty()) world.count(what + " with events, held against the residency lists");
  }

  private boolean allows(Machine machine, Region region, Region home) {
    if (machine.isUp()) turned(machine.process);
    var its = lists.computeIfAbsent(machine, Lists::new);
    its.endedAtNanos.values().removeIf(atNanos -> world.time.nowNanos() - atNanos > DRAINS_NANOS);
    return its.present.allows(region, home)
        || its.endedAtNanos.keySet().stream().anyMatch(it -> it.allows(region, home));
  }
}
