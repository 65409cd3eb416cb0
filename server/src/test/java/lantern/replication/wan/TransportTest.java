package lantern.replication.wan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Datagrams;
import lantern.base.peer.WireWriter;
import org.junit.jupiter.api.Test;

/** What links owe the transport below them, and a later release at their other end. */
class TransportTest {
  private static final ReplicaId A = new ReplicaId("a");
  private static final ReplicaId B = new ReplicaId("b");
  private static final byte UNKNOWN_USER = 15;

  private final List<Runnable> flying = new ArrayList<>();
  private final Wan a = wan(A);
  private final Wan b = wan(B);
  private long nowNanos;

  /** What the path carries from A each millisecond. It drops the rest. */
  private long policedBytes = Integer.MAX_VALUE;

  private long creditBytes;
  private int timesBehind;

  @Test
  void aMessageOfAnUnknownKindCostsNoOtherInItsDatagram() {
    var read = new ArrayList<String>();
    b.listen(Wan.User.RELAY, (_, in, _, _) -> read.add(in.kind(1) + in.text()));
    run(1000);
    for (int kind : new int[] {0, 1, 0}) {
      byte[] message = new WireWriter().number(kind).text("known").text("added").toBytes();
      a.link(B).send(Wan.User.RELAY, Priority.FRESH, message, nowNanos);
    }
    run(10);

    assertEquals(List.of("0known", "0known"), read);
  }

  @Test
  void norDoesOneForAnUnknownUser() {
    var read = new ArrayList<Byte>();
    byte[] body = {UNKNOWN_USER, 0, 1, 7, 0, 0, 1, 8};

    new Frames().read(body, (_, message) -> read.add(message[0]));

    assertEquals(List.of((byte) 8), read);
  }

  @Test
  void aLinkSaysWhenItIsHeldBelowItsDemand() {
    run(1000);
    a.link(B).addDemand(1_000_000);
    feed(3000);
    assertEquals(0, timesBehind);

    policedBytes = 300;
    feed(3000);
    for (int second = 0; second < 5; second++) {
      timesBehind = 0;
      feed(1000);
      assertTrue(timesBehind > 0);
    }
  }

  private void feed(int millis) {
    for (int i = 0; i < millis; i++) {
      if (a.link(B).isReady(nowNanos))
        a.link(B).send(Wan.User.RELAY, Priority.FRESH, new byte[1000], nowNanos);
      run(1);
    }
  }

  private void run(int millis) {
    for (int i = 0; i < millis; i++, nowNanos += 1_000_000) {
      creditBytes = Math.min(creditBytes + policedBytes, 50 * policedBytes);
      for (var wan : List.of(a, b)) {
        wan.advance(nowNanos);
        wan.flush(nowNanos);
      }
      while (!flying.isEmpty()) flying.removeFirst().run();
    }
  }

  private Wan wan(ReplicaId self) {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    for (var id : List.of(A, B)) regions.put(new Region(id.name()), List.of(id));
    var datagrams =
        new Datagrams() {
          @Override
          public void send(ReplicaId to, byte[] datagram) {
            if (self.equals(A) && datagram.length > creditBytes) return;
            if (self.equals(A)) creditBytes -= datagram.length;
            flying.add(() -> (to.equals(A) ? a : b).receive(self, datagram, nowNanos));
          }

          @Override
          public void fallsBehind(ReplicaId to, boolean queues) {
            timesBehind++;
          }

          @Override
          public int maxBytes(ReplicaId to) {
            return MIN_BYTES;
          }
        };
    return new Wan(self, new Topology(regions, 1), datagrams, new Random(self.hashCode()), 0);
  }
}
