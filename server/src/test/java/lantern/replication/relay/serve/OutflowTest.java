package lantern.replication.relay.serve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex;
import lantern.base.log.MemoryLog;
import lantern.replication.plan.Split;
import lantern.replication.relay.Pair;
import lantern.replication.relay.message.LeftAhead;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.WanMessage.Order;
import lantern.replication.relay.message.WanMessage.Stop;
import lantern.replication.relay.state.LocalLane;
import org.junit.jupiter.api.Test;

/** The loop check, which must hold however stale the routes that the pullers go by. */
class OutflowTest {
  private static final LaneId LANE = new LaneId(new Region("lisbon"), 0);
  private static final Entry FIRST = Pair.after(Entry.NONE, 10);

  private final LocalLane virginia = holdingTheFirstEntry("virginia");
  private final LocalLane sydney = holdingTheFirstEntry("sydney");

  @Test
  void ofTwoRegionsThatAskEachOtherOnlyOneThatIsFedAccepts() {
    var toSydney = subscribe(sydney, virginia);
    var toVirginia = subscribe(virginia, sydney);
    assertFalse(accepts(toSydney) || accepts(toVirginia));

    virginia.lane().adopt(Pair.after(FIRST, 10));

    assertTrue(accepts(toSydney));
    assertFalse(accepts(toVirginia));
  }

  @Test
  void theHomeAcceptsBeforeItHasTheNextEntry() {
    assertTrue(accepts(subscribe(sydney, holdingTheFirstEntry("lisbon"))));
  }

  /** Another region has been asked for the second entry. */
  @Test
  void aParentThatHasRestartedKeepsThePromiseOfItsFormerProcess() {
    var lisbon = holdingTheFirstEntry("lisbon");
    var second = Pair.after(FIRST, 10);
    lisbon.lane().adopt(second);
    lisbon.lane().adopt(Pair.after(second, 10));
    var left = LeftAhead.of(1 << Split.stripeOf(2), 9);
    var order = new Order(1, sydney.mark(), Offsets.startOf(2), Stop.NO, 999, 0, false, 0, left, 0);
    var outflow = new Outflow(order, lisbon, 0);
    outflow.obey(order, 0, 0);

    assertEquals(3, outflow.due(0).position());
  }

  @Test
  void onlyOneSubscriptionGoesOnFromAFence() {
    var lisbon = holdingTheFirstEntry("lisbon");
    lisbon.lane().adopt(Pair.after(FIRST, 10));
    var former = subscribe(sydney, lisbon);
    former.pass(former.due(0), 1);

    var first = former.handOver(succeeding(2));

    assertTrue(former.isOver());
    assertEquals(Offsets.startOf(3), first.from());
    assertEquals(Stop.NO, first.stop());
    assertEquals(first, former.handOver(succeeding(2)));
    assertEquals(Stop.NOW, former.handOver(succeeding(3)).stop());
  }

  @Test
  void itKeepsWhatWasPromisedToTheLastOne() {
    var left = LeftAhead.of(1, 9);
    var former = subscribe(sydney, holdingTheFirstEntry("lisbon"));
    former.obey(
        new Order(1, sydney.mark(), Offsets.startOf(2), Stop.NO, 999, 0, false, 0, left, 0), 0, 0);

    assertEquals(left, former.handOver(succeeding(2)).left());
  }

  private Order succeeding(int id) {
    return new Order(
        id, sydney.mark(), Offsets.startOf(2), Stop.NOW, 999, 0, false, 0, LeftAhead.NONE, 1);
  }

  private static Outflow subscribe(LocalLane child, LocalLane parent) {
    var order =
        new Order(1, child.mark(), Offsets.startOf(child.position() + 1), Stop.NO, 999, 0, false);
    var outflow = new Outflow(order, parent, 0);
    outflow.obey(order, 0, 0);
    return outflow;
  }

  private static boolean accepts(Outflow outflow) {
    outflow.due(0);
    return outflow.isAccepted();
  }

  private static LocalLane holdingTheFirstEntry(String region) {
    var atPositionZero =
        (LaneIndex)
            Proxy.newProxyInstance(
                LaneIndex.class.getClassLoader(),
                new Class<?>[] {LaneIndex.class},
                (_, method, _) -> method.getReturnType() == boolean.class ? false : 0L);
    var lane = new Lane(LANE, new MemoryLog(), atPositionZero);
    lane.adopt(FIRST);
    return new LocalLane(lane, new Region(region), 1, 0);
  }
}
