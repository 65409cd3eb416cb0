package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import lantern.base.batch.Batch;
import lantern.base.batch.Unpacker;
import lantern.base.log.LaneLog;
import lantern.sim.Auditor;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class SharedDictionaryTest {
  @Test
  void lanesWithDifferentLeadersComeToShareOneAndEveryReaderUnpacksThem() {
    try (var world = new World(Settings.of(3, 2).inColumns(), 1)) {
      world.indexLimits = world.indexLimits.withDictionaryReach(50_000);
      world.settle().view(world.topics, world.in(1));
      world.author.fields = 40;
      world.author.start(ofMillis(5).toNanos());
      var home = world.in(0).getFirst();
      var logs = world.topology.lanes(home.region).stream().map(home.logs::get).toList();

      world.runUntil(
          "both lanes name the same bytes",
          () -> {
            Set<Optional<Object>> named = new HashSet<>();
            logs.forEach(log -> named.add(newestDictionary(log)));
            return named.size() == 1 && !named.contains(Optional.empty());
          });

      world.runFor(ofSeconds(1)).author.stop();
      Auditor.readEverything(world.settle());
    }
  }

  private static Optional<Object> newestDictionary(LaneLog log) {
    var batch = log.recent(log.committedThrough()).flatMap(Batch::parse);
    long position = batch.map(Batch::dictionaryPosition).orElse(0L);
    if (position == 0 || !(log.read(position, 1) instanceof LaneLog.Read.Entries(var entries))) {
      return Optional.empty();
    }
    try (var unpacker = new Unpacker()) {
      return Optional.of(unpacker.dictionaryIn(entries.getFirst()).contents());
    }
  }
}
