package lantern.replication.relay.serve;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex;
import lantern.base.log.MemoryLog;
import lantern.base.peer.Datagrams;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanMessage.Order;
import lantern.replication.relay.message.WanMessage.Stop;
import lantern.replication.relay.state.LaneRate;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.wan.Wan;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subscription that nobody wants any more would bring what another parent sends too. */
class ChildTest {
  private static final Region LISBON = new Region("lisbon");
  private static final ReplicaId PARENT = new ReplicaId("lisbon-1");
  private static final ReplicaId PULLER = new ReplicaId("sydney-1");

  private final SplittableRandom random = new SplittableRandom(1);
  private final Wan parent = wan(PARENT);
  private Child child;

  @BeforeEach
  void subscribe() {
    wan(PULLER).flush(0);
    var atPositionZero =
        (LaneIndex)
            Proxy.newProxyInstance(
                LaneIndex.class.getClassLoader(),
                new Class<?>[] {LaneIndex.class},
                (_, method, _) -> method.getReturnType() == boolean.class ? false : 0L);
    var lane =
        new LocalLane(
            new Lane(new LaneId(LISBON, 0), new MemoryLog(), atPositionZero), LISBON, 1, 0);
    var context =
        new RelayContext(
            PARENT, LISBON, null, null, null, random, null, parent, null, null, null, null, null);
    child = new Child(parent.link(PULLER), lane, new LaneRate(lane), context, 0);
    child.receive(new Order(1, Entry.NONE.logId(), Offsets.startOf(1), Stop.NO, 999, 0, false), 0);
    child.tick(0);
    assertTrue(child.isSubscribed());
  }

  @Test
  void itEndsAsSoonAsThePullerIsSeenToHaveRestarted() {
    wan(PULLER).flush(0);
    child.tick(0);

    assertFalse(child.isSubscribed());
  }

  @Test
  void itOutlivesOnePauseOfItsSenderButNotAStutter() {
    child.wake(RelayTiming.LEASE_NANOS);
    child.tick(RelayTiming.LEASE_NANOS);
    assertTrue(child.isSubscribed());

    child.wake(2 * RelayTiming.LEASE_NANOS);
    child.tick(2 * RelayTiming.LEASE_NANOS);
    assertFalse(child.isSubscribed());
  }

  private Wan wan(ReplicaId self) {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    regions.put(LISBON, List.of(PARENT));
    regions.put(new Region("sydney"), List.of(PULLER));
    var toParent =
        new Datagrams() {
          @Override
          public int maxBytes(ReplicaId to) {
            return MIN_BYTES;
          }

          @Override
          public void send(ReplicaId to, byte[] datagram) {
            if (to.equals(PARENT)) parent.receive(self, datagram, 0);
          }
        };
    return new Wan(self, new Topology(regions, 1), toParent, random, 0);
  }
}
