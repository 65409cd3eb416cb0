package lantern.sim;

import static lantern.sim.Judge.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.seal.Seal;
import lantern.base.seal.SealedEntry;
import lantern.base.topic.Epoch;

/**
 * Holds seals, and the epochs that leaders end, against every history that has ever committed.
 * Unlike {@link Judge}, it goes on judging after a rollback that the home did not notice.
 */
final class SealJudge {
  private final World world;
  private final Map<Long, Entry> written = new HashMap<>();
  private final Map<SealedEntry, Entry> committed = new HashMap<>();
  private final Map<LaneId, Entry> latest = new HashMap<>();

  /** What has committed in each epoch, in any history. Epochs are in the order that they began. */
  private final Map<LaneId, SequencedMap<Epoch, List<Entry>>> epochs = new HashMap<>();

  /** Whether clients take seals. It must be set before any machine starts. */
  boolean isOn;

  SealJudge(World world) {
    this.world = world;
  }

  void written(Entry entry) {
    if (isOn) written.putIfAbsent(entry.chain(), entry);
  }

  /** This entry and all before it have committed somewhere. */
  void committed(LaneId lane, Entry newest) {
    if (!isOn) return;
    var fresh = historyOf(newest).takeWhile(it -> !committed.containsKey(nameOf(it))).toList();
    for (var entry : fresh.reversed()) {
      committed.put(nameOf(entry), entry);
      latest.put(lane, entry);
      epochsOf(lane).computeIfAbsent(entry.epoch(), _ -> new ArrayList<>()).add(entry);
      // A recovery starts a term. The other judge knows whether it had cause for a new epoch.
      if (written.get(entry.previousChain()) instanceof Entry last
          && last.term() == entry.term()
          && !last.epoch().equals(entry.epoch())) {
        require(hasCauseToEnd(lane, last), "no epoch ends without cause");
        world.count("epochs ended by a witness");
      }
    }
  }

  /** For worlds in which only whole homes go back. */
  void requireThatLanesEndedTogether() {
    var counts = new HashMap<Region, Integer>();
    epochs.forEach(
        (lane, had) ->
            require(
                counts.computeIfAbsent(lane.home(), _ -> had.size()) == had.size(),
                "a witnessed rollback ends every lane's epoch"));
  }

  /** Whether each lane's latest commit is in a history that has all of its own epoch. */
  boolean areEpochsWhole() {
    return latest.entrySet().stream().noneMatch(it -> hasLostAnEntry(it.getKey(), it.getValue()));
  }

  /** The epoch has lost an entry, or has come back after a later one began. */
  private boolean hasCauseToEnd(LaneId lane, Entry last) {
    return hasLostAnEntry(lane, last)
        || epochsOf(lane).keySet().stream().dropWhile(it -> !it.equals(last.epoch())).count() > 2;
  }

  private boolean hasLostAnEntry(LaneId lane, Entry last) {
    var history = historyOf(last).map(Entry::epoch).toList();
    long kept = history.stream().filter(last.epoch()::equals).count();
    return epochsOf(lane).get(last.epoch()).size() > kept;
  }

  /**
   * @param held null if the client had none
   */
  void replaced(Seal held, Seal given) {
    world.count("seals given");
    for (int lane = 0; lane < given.entries().size(); lane++) {
      var next = entryOf(given, lane);
      require(next != null, "a seal names only committed entries");
      if (held == null || !held.entries().get(lane).epoch().equals(next.epoch())) continue;
      var seen = entryOf(held, lane);
      require(
          historyOf(next)
              .takeWhile(it -> it.position() >= seen.position())
              .anyMatch(it -> it.chain() == seen.chain()),
          "a witnessed rollback ends the epoch");
    }
  }

  private Entry entryOf(Seal seal, int lane) {
    var it = seal.entries().get(lane);
    return committed.get(
        new SealedEntry(it.epoch(), it.position(), it.term(), it.chain(), List.of()));
  }

  /** Newest first, as far back as this world wrote it. */
  private Stream<Entry> historyOf(Entry newest) {
    return Stream.iterate(newest, it -> it != null, it -> written.get(it.previousChain()));
  }

  private SequencedMap<Epoch, List<Entry>> epochsOf(LaneId lane) {
    return epochs.computeIfAbsent(lane, _ -> new LinkedHashMap<>());
  }

  private static SealedEntry nameOf(Entry entry) {
    return SealedEntry.of(entry, List.of());
  }
}
