package lantern.slices.serve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import lantern.base.batch.TopicDigest;
import org.junit.jupiter.api.Test;

class WatchTableTest {
  @Test
  void agreesWithAMapOfSetsThoughDigestsShareAHalf() {
    var random = new SplittableRandom(1);
    var table = new WatchTable();
    var model = new HashMap<TopicDigest, Set<Integer>>();
    var slots = new IntArrayList();
    for (int step = 0; step < 200_000; step++) {
      // Negative halves crowd the table's end, so that runs of slots wrap around.
      var topic = new TopicDigest(random.nextInt(-200, 200), random.nextInt(3));
      int slot = random.nextInt(3) * (1 + step / 1000);
      var watchers = model.computeIfAbsent(topic, _ -> new TreeSet<>());
      if (step % 500 == 499) {
        table.removeAll(slot);
        model.values().forEach(all -> all.remove(slot));
        assertEquals(model.values().stream().filter(all -> !all.isEmpty()).count(), table.size());
      } else if (random.nextBoolean()) {
        assertEquals(watchers.add(slot), table.add(topic, slot));
      } else {
        int leaving = watchers.stream().findFirst().orElse(slot);
        assertEquals(watchers.remove(leaving), table.remove(topic, leaving));
      }
      table.watchersOf(topic, slots);
      assertEquals(List.copyOf(watchers), slots);
    }
  }
}
