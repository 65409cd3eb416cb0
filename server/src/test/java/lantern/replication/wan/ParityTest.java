package lantern.replication.wan;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ParityTest {
  private final Random random = new Random(1);
  private final Parity parity = new Parity();

  @Test
  void anyTwoOfAGroupAndItsBlocksMayBeLost() {
    for (int size : List.of(Parity.MAX_GROUP, 1, 2, 10)) {
      byte[][] bodies = bodies(size);
      var blocks = parity.finish();
      for (int one = 0; one < size + 2; one++) {
        for (int other = one; other < size + 2; other++) {
          byte[][] arrived = bodies.clone();
          if (one < size) arrived[one] = null;
          if (other < size) arrived[other] = null;
          Parity.rebuild(
              arrived,
              one == size || other == size ? null : blocks.getFirst(),
              other == size + 1 ? null : blocks.getLast());
          assertArrayEquals(bodies, arrived);
        }
      }
    }
  }

  @Test
  void threeThatAreLostStayLost() {
    byte[][] bodies = bodies(10);
    var blocks = parity.finish();
    bodies[1] = bodies[4] = bodies[5] = null;

    Parity.rebuild(bodies, blocks.getFirst(), blocks.getLast());

    assertNull(bodies[1]);
  }

  private byte[][] bodies(int count) {
    byte[][] bodies = new byte[count][];
    for (int i = 0; i < count; i++) {
      bodies[i] = new byte[i == 3 ? 0 : random.nextInt(1300)];
      random.nextBytes(bodies[i]);
      parity.add(bodies[i], 0, bodies[i].length);
    }
    return bodies;
  }
}
