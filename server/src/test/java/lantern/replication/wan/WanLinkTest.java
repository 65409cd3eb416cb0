package lantern.replication.wan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Datagrams;
import lantern.base.peer.WireWriter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Two ends of a 100 ms link, stepped a millisecond at a time. */
class WanLinkTest {
  private static final long MILLI = 1_000_000;

  private record Packet(long dueNanos, long order, End from, byte[] bytes) {}

  private final Random random = new Random(1);
  private final PriorityQueue<Packet> flying =
      new PriorityQueue<>(
          Comparator.comparingLong(Packet::dueNanos).thenComparingLong(Packet::order));
  private final Topology topology = topology();
  private long nowNanos;
  private long packets;
  private End near = new End("a", "b", 0);
  private final End far = new End("b", "a", 5_000_000 * MILLI);
  private @Nullable End oldMachine;
  private double loss;
  private int jitterMillis;
  private UnaryOperator<byte[]> tamper = bytes -> bytes;
  private long sent;

  @Test
  void strayLossIsRebuiltFromParity() {
    run(1000, 0);
    loss = 0.002;
    run(5000, 3);
    run(300, 0);

    assertEquals(sent, far.numbers.size());
  }

  @Test
  void messagesStayInOrderThroughLossAndReordering() {
    run(1000, 0);
    loss = 0.1;
    jitterMillis = 40;
    run(5000, 3);

    assertEquals(far.numbers.stream().sorted().distinct().toList(), far.numbers);
    assertTrue(far.numbers.size() > sent * 0.8 && far.numbers.size() < sent * 0.95);
  }

  @Test
  void aLinkThatReordersSoonLosesNothing() {
    run(1000, 0);
    jitterMillis = 40;
    run(2000, 3);
    run(300, 0);
    long missing = sent - far.numbers.size();
    run(3000, 3);
    run(300, 0);

    assertEquals(missing, sent - far.numbers.size());
    assertEquals(missing, far.late);
  }

  @Test
  void aLongMessageCrossesWhole() {
    run(1000, 0);
    near.send(WanLink.MAX_MESSAGE_BYTES - 10);
    run(200, 0);

    assertEquals(List.of(0L), far.numbers);
  }

  @Test
  void aRestartOrAJumpOfTheClockStartsAfresh() {
    run(1000, 1);
    near.restart();
    run(1000, 1);
    far.offsetNanos += 60_000 * MILLI;
    run(2000, 1);
    run(200, 0);

    assertEquals(sent - 1, far.numbers.getLast());
    long errorNanos = nowNanos - near.link().toLocalNanos(nowNanos + far.offsetNanos);
    assertTrue(errorNanos >= 0 && errorNanos < 110 * MILLI, errorNanos + " ns");
  }

  /** Nothing reaches the old machine, since its address is no longer the listed one. */
  @Test
  void anOldMachineThatStartsDisplacesNothing() {
    run(1000, 0);
    oldMachine = new End("a", "b", 77_000 * MILLI);
    run(3000, 1);
    run(200, 0);

    assertEquals(LongStream.range(0, sent).boxed().toList(), far.numbers);
  }

  /** It has run all along, so its datagrams look like answers. */
  @Test
  void anOldMachineThatSpokeInASilenceGivesWayAtOnce() {
    run(1000, 0);
    var first = near;
    near = new End("a", "b", 77_000 * MILLI);
    run(2000, 0);
    oldMachine = first;
    run(1000, 0);
    run(3000, 1);
    run(200, 0);

    assertEquals(LongStream.range(0, sent).boxed().toList(), far.numbers);
  }

  @Test
  void aStragglerDoesNotUndoARestart() {
    run(1000, 1);
    var straggler = flying.stream().filter(it -> it.from.equals(near)).findAny().orElseThrow();
    flying.remove(straggler);
    near.restart();
    run(2000, 1);
    int session = far.link().peerSession();
    far.wan.receive(near.id, straggler.bytes, nowNanos + far.offsetNanos);

    assertEquals(session, far.link().peerSession());
  }

  @Test
  void aCutDoesNotMakeALinkFull() {
    run(1000, 2);
    loss = 1;
    run(700, 2);
    loss = 0;
    run(1000, 2);

    assertFalse(near.link().outbound().limited());
  }

  @Test
  void aBacklogsRateDoublesThoughItsSendersTurnsComeLate() {
    run(1000, 0);
    for (int turn = 0; turn < 50; turn++) {
      while (near.link().isReady(nowNanos)) near.send(Priority.BACKLOG, 1200);
      run(40, 0);
    }

    long rate = near.link().outbound().rate();
    assertTrue(rate > 8 * RateControl.START_RATE, rate + " bytes a second");
  }

  @Test
  void damagedDatagramsBreakNothingForGood() {
    run(1000, 1);
    tamper =
        bytes -> {
          byte[] damaged = bytes.clone();
          if (random.nextBoolean())
            damaged[random.nextInt(Math.min(60, bytes.length))] ^= (byte) random.nextInt();
          return random.nextInt(50) > 0 ? damaged : new byte[random.nextInt(50)];
        };
    run(20_000, 1);
    tamper = bytes -> bytes;
    run(300, 0);
    near.restart();
    far.restart();
    run(3000, 1);
    run(200, 0);

    assertEquals(sent - 1, far.numbers.getLast());
  }

  private void run(int millis, int messagesPerMilli) {
    for (int i = 0; i < millis; i++, nowNanos += MILLI) {
      while (!flying.isEmpty() && flying.peek().dueNanos <= nowNanos) {
        var packet = flying.poll();
        var to = packet.from.equals(far) ? near : far;
        to.wan.receive(packet.from.id, tamper.apply(packet.bytes), nowNanos + to.offsetNanos);
      }
      for (int j = 0; j < messagesPerMilli; j++) near.send(1200);
      if (oldMachine != null && nowNanos % (250 * MILLI) == 0) {
        oldMachine.link().ping();
        oldMachine.wan.flush(nowNanos + oldMachine.offsetNanos);
      }
      for (var end : List.of(near, far)) {
        end.wan.advance(nowNanos + end.offsetNanos);
        end.wan.flush(nowNanos + end.offsetNanos);
      }
    }
  }

  private static Topology topology() {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    for (var name : List.of("a", "b")) regions.put(new Region(name), List.of(new ReplicaId(name)));
    return new Topology(regions, 1);
  }

  private final class End implements Datagrams {
    final ReplicaId id;
    final ReplicaId peer;
    final List<Long> numbers = new ArrayList<>();
    long offsetNanos;
    long late;
    Wan wan;

    End(String id, String peer, long offsetNanos) {
      this.id = new ReplicaId(id);
      this.peer = new ReplicaId(peer);
      this.offsetNanos = offsetNanos;
      restart();
    }

    void restart() {
      wan = new Wan(id, topology, this, random, nowNanos + offsetNanos);
      wan.listen(
          Wan.User.RELAY,
          (_, message, isLate, _) -> {
            long number = message.number();
            message.bytes();
            if (isLate) late++;
            else numbers.add(number);
          });
    }

    WanLink link() {
      return wan.link(peer);
    }

    void send(int bytes) {
      send(Priority.FRESH, bytes);
    }

    void send(Priority priority, int bytes) {
      byte[] message = new WireWriter().number(sent++).bytes(new byte[bytes]).toBytes();
      link().send(Wan.User.RELAY, priority, message, nowNanos + offsetNanos);
    }

    @Override
    public void send(ReplicaId to, byte[] datagram) {
      assertTrue(datagram.length <= maxBytes(to));
      if (random.nextDouble() < loss) return;
      long delayNanos = (100 + random.nextInt(jitterMillis + 1)) * MILLI;
      flying.add(new Packet(nowNanos + delayNanos, packets++, this, datagram));
    }

    @Override
    public int maxBytes(ReplicaId to) {
      return 1350;
    }
  }
}
