package lantern.replication.relay.pull;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Datagrams;
import lantern.base.peer.WireReader;
import lantern.base.topic.Epoch;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.Side;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.message.WanMessage.Head;
import lantern.replication.relay.message.WanMessage.Path;
import lantern.replication.wan.Wan;
import org.junit.jupiter.api.Test;

class RemoteSourceTest {
  private static final ReplicaId PARENT = new ReplicaId("lisbon-1");
  private static final ReplicaId WITNESS = new ReplicaId("lisbon-2");
  private static final ReplicaId CHILD = new ReplicaId("sydney-1");
  private static final WanCodec CODEC = new WanCodec(new LaneId(new Region("lisbon"), 0));

  private final SplittableRandom random = new SplittableRandom(1);
  private final Wan child = wan(CHILD);
  private long nowNanos;

  @Test
  void aParentThatRestartsAtOnceIsNotHeldToItsFormerBeat() {
    assertGivenTimeAfterARestart(100);
  }

  @Test
  void aParentThatRestartsLateIsNotHeldToItsFormerBeat() {
    assertGivenTimeAfterARestart(2000);
  }

  /** An order may be on its way to it, and it would send what the next parent is asked for. */
  private void assertGivenTimeAfterARestart(int downMillis) {
    var source = new RemoteSource(child.link(PARENT), CODEC, true, random);
    hearANewProcess();
    source.receive(new Head(1, 0, RelayTiming.FAST_NANOS));
    source.subscribe(1, Epoch.NONE, 0, nowNanos);
    source.spoke(nowNanos);
    assertTrue(source.dueAtNanos(nowNanos) < nowNanos + RelayTiming.SLOW_NANOS);

    nowNanos += MILLISECONDS.toNanos(downMillis);
    hearANewProcess();
    assertTrue(source.dueAtNanos(nowNanos) > nowNanos + RelayTiming.POLL_NANOS);

    source.spoke(nowNanos);
    assertTrue(source.dueAtNanos(nowNanos) < nowNanos + RelayTiming.SLOW_NANOS);
  }

  /** A neighbour that hears fewer replicas, and names another puller, may have lost a third. */
  @Test
  void aNeighboursWordCountsOnlyForTheReplicaThatItNames() {
    var parent = new RemoteSource(child.link(PARENT), CODEC, true, random);
    var witness = new RemoteSource(child.link(WITNESS), CODEC, true, random);
    parent.receive(advert(4, List.of()));

    witness.receive(advert(3, List.of(new ReplicaId("lisbon-3"))));
    assertFalse(witness.hasGivenUp(parent));

    witness.receive(advert(3, List.of(PARENT)));
    assertTrue(witness.hasGivenUp(parent));
  }

  /** As it is read from the wire. */
  private static Advert advert(int sideSize, List<ReplicaId> lost) {
    var side = new Side(true, sideSize, PARENT);
    var head = new Head(1, 0, 0);
    var sent =
        new Advert(
            WITNESS, true, side, Epoch.NONE, head, 0, 0, Path.NONE, List.of(), lost, 0, null);
    var in = new WireReader(CODEC.write(sent));
    in.int32();
    return (Advert) WanCodec.read(in);
  }

  private void hearANewProcess() {
    var parent = wan(PARENT);
    CODEC.send(parent.link(CHILD), new Head(0, 0, 0), nowNanos);
    parent.flush(nowNanos);
  }

  private Wan wan(ReplicaId self) {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    regions.put(new Region("lisbon"), List.of(PARENT, WITNESS));
    regions.put(new Region("sydney"), List.of(CHILD));
    var toChild =
        new Datagrams() {
          @Override
          public int maxBytes(ReplicaId to) {
            return MIN_BYTES;
          }

          @Override
          public boolean isReliable(ReplicaId to) {
            return false;
          }

          @Override
          public void send(ReplicaId to, byte[] datagram) {
            if (to.equals(CHILD)) child.receive(self, datagram, nowNanos);
          }
        };
    return new Wan(self, new Topology(regions, 1), toChild, random, nowNanos);
  }
}
