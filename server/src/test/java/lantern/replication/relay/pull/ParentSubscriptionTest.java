package lantern.replication.relay.pull;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Proxy;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex;
import lantern.base.log.MemoryLog;
import lantern.base.topic.Epoch;
import lantern.replication.plan.Split;
import lantern.replication.relay.message.LeftAhead;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.WanMessage.Progress;
import lantern.replication.relay.message.WanMessage.Shedding;
import lantern.replication.relay.message.WanMessage.Stop;
import lantern.replication.relay.message.WanMessage.Verdict;
import lantern.replication.relay.state.BacklogPace;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import org.junit.jupiter.api.Test;

class ParentSubscriptionTest {
  private static final Region LISBON = new Region("lisbon");

  private final Reassembly reassembly = ofAnEmptyLane();
  private final ParentSubscription parent =
      new ParentSubscription(1, Epoch.NONE, reassembly.takeTail(), 0);

  @Test
  void anEntryThatAnotherSourceOwesIsNotWantedAgainWhenTheParentPassesIt() {
    var left = LeftAhead.of(1 << Split.stripeOf(2), 3);
    hear(1, left);
    assertEquals(List.of(entry(2)), reassembly.wantedAhead());
    reassembly.take(entry(2));

    hear(4, left);

    assertEquals(
        List.of(entry(1), entry(3)), reassembly.takeHoles(Offsets.END, Long.MAX_VALUE).ranges());
  }

  /** It would send again all that the last puller has been sent. */
  @Test
  void aParentThatCannotTellWhereTheLastSubscriptionEndedIsToldToSendNothing() {
    parent.succeed(7);

    var order = parent.order(Entry.NONE.logId(), 999, 0, false, 0, 0);

    assertEquals(7, order.succeeds());
    assertEquals(Stop.NOW, order.stop());
    hear(4, LeftAhead.NONE);
    assertEquals(Stop.NO, parent.order(Entry.NONE.logId(), 999, 0, false, 0, 0).stop());
  }

  private void hear(long nextPosition, LeftAhead left) {
    long next = Offsets.startOf(nextPosition);
    parent.receive(
        new Progress(1, Verdict.ACCEPTED, next, Offsets.END, 0, null, 0, 1, Shedding.NOBODY, left),
        reassembly,
        0);
  }

  private static Range entry(long position) {
    return new Range(Offsets.startOf(position), Offsets.startOf(position + 1));
  }

  private static Reassembly ofAnEmptyLane() {
    var atPositionZero =
        (LaneIndex)
            Proxy.newProxyInstance(
                LaneIndex.class.getClassLoader(),
                new Class<?>[] {LaneIndex.class},
                (_, method, _) -> method.getReturnType() == boolean.class ? false : 0L);
    var lane = new Lane(new LaneId(LISBON, 0), new MemoryLog(), atPositionZero);
    var local = new LocalLane(lane, new Region("sydney"), 1, 0);
    var pace = new BacklogPace();
    var context =
        new RelayContext(
            null, null, null, null, null, null, null, null, null, null, pace, null, null);
    return new Reassembly(local, null, new Admissions(context, local, null, 0), null, pace);
  }
}
