package lantern.replication.fence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Link;
import lantern.base.peer.Tape;
import lantern.base.peer.WireReader;
import lantern.base.topic.Epoch;
import lantern.replication.history.ShownLife;
import lantern.replication.history.Tenure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sydney runs this release, and Lisbon's only replica runs 0.8.0 or was formed by it. */
class FormerFenceTest {
  private static final int HEAD_BYTES = 16;
  private static final Region LISBON = new Region("lisbon");
  private static final ReplicaId PEER = new ReplicaId("lisbon-1");
  private static final ReplicaId SELF = new ReplicaId("sydney-1");

  private final Tape tape = new Tape(PEER);
  private final Link link = tape.link;

  @Test
  void aWorkingHomeThatWasOrderedEndsItsPredecessors() {
    var fence = start(1, 1);

    answer(fence, new Tenure(7, true, List.of(3L), 1));

    assertTrue(fence.refuses(PEER, new ShownLife(1, true, 3)));
    assertFalse(fence.refuses(PEER, new ShownLife(1, true, 7)));
    assertTrue(lastTold().former().hasEnded(3));
  }

  @Test
  void oneRaisedFileDoesNotEndAHomeOfThatRelease() {
    answer(start(2, 1), new Tenure(7, false, List.of(), 1));

    assertEquals(FormerFence.NONE, lastTold().former());
  }

  @Test
  void aKnownLifeDoes() {
    answer(start(2, 2), new Tenure(7, false, List.of(), 1));

    assertTrue(lastTold().former().hasEnded(7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderInItsCopyOfTheLogEndsAHomeThatDoesNotAnswer(boolean answers) {
    var fence = start(1, new Tenure(7, true, List.of(3L), 1));
    if (answers) answer(fence, new Tenure(3, false, List.of(), 1));

    for (long millis = 0; millis < 11_000; millis += 200) fence.turn(millis * 1_000_000);

    assertEquals(!answers, fence.refuses(PEER, new ShownLife(1, true, 3)));
  }

  private Fence start(int filed, int logged) {
    return start(filed, Tenure.UNNAMED.inLife(logged));
  }

  private Fence start(int filed, Tenure copy) {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    regions.put(LISBON, List.of(PEER));
    regions.put(new Region("sydney"), List.of(SELF));
    var logs =
        new Fence.Logs() {
          @Override
          public Holding own(long nowNanos) {
            return Holding.EMPTY;
          }

          @Override
          public Tenure copied(Region home) {
            return copy;
          }
        };
    var topology = new Topology(regions, 1).withLife(LISBON, filed);
    var fence =
        new Fence(
            SELF, topology, logs, new FirstLife(), (_, _) -> link, new SplittableRandom(1), 0);
    fence.start(0);
    fence.turn(0);
    return fence;
  }

  private void answer(Fence fence, Tenure tenure) {
    var holding = new Holding(tenure, new Epoch(5), List.of(PEER), true, false);
    var message =
        new FenceMessage(
            LISBON,
            holding,
            false,
            0,
            0,
            FormerFence.NONE,
            FenceMessage.UNNUMBERED,
            true,
            false,
            List.of(),
            List.of(),
            List.of(),
            Epoch.NONE);
    link.deliver(new byte[HEAD_BYTES], fence, 0);
    fence.receive(link, new WireReader(message.encode()), 0);
    fence.turn(0);
  }

  private FenceMessage lastTold() {
    var frame = tape.frames.getLast();
    return FenceMessage.decode(new WireReader(Arrays.copyOfRange(frame, HEAD_BYTES, frame.length)));
  }
}
