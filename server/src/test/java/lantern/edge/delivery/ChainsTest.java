package lantern.edge.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChainsTest {
  @Test
  void eachChainActsAsAQueueOfItsOwnWhileLinksAreReused() {
    var random = new Random(1);
    var chains = new LinkedQueues<Integer>();
    int[] names = new int[100];
    Arrays.fill(names, LinkedQueues.EMPTY);
    var queues = Stream.generate(ArrayDeque<Integer>::new).limit(names.length).toList();
    for (int step = 0; step < 50_000; step++) {
      int i = random.nextInt(names.length);
      if (queues.get(i).isEmpty() || random.nextBoolean()) {
        names[i] = chains.addLast(names[i], step);
        queues.get(i).addLast(step);
      } else {
        assertEquals(queues.get(i).removeFirst(), chains.first(names[i]));
        names[i] = chains.removeFirst(names[i]);
      }
      var members = new ArrayList<Integer>();
      chains.forEach(names[i], members::add);
      assertEquals(List.copyOf(queues.get(i)), members);
    }
  }
}
