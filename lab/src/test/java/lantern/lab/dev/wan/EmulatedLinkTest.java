package lantern.lab.dev.wan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EmulatedLinkTest {
  private static final long MS = 1_000_000;

  private final Bottleneck egress = new Bottleneck(0);
  private final EmulatedLink wire =
      new EmulatedLink(Conditions.healthy(100), egress, new Random(1), 0);
  private final List<Long> packetDelaysMs = new ArrayList<>();
  private long nowNanos;

  private final class Connection implements EmulatedLink.Ends {
    final EmulatedLink.Flow flow = wire.open(this);
    double arrivedBytes;
    double arrivedAtMs = -1;
    boolean finished;
    boolean maySend = true;

    @Override
    public void arrive(ByteBuffer bytes) {
      arrivedBytes += bytes.remaining();
      arrivedAtMs = nowNanos / 1e6;
    }

    @Override
    public void finish() {
      finished = true;
    }

    @Override
    public void allowSending(boolean allowed) {
      maySend = allowed;
    }
  }

  /** Wakes the wire only when it asks, as its driver does. */
  private void runUntilMs(long ms) {
    for (var next = wire.advance(nowNanos);
        next.isPresent() && next.getAsLong() <= ms * MS;
        next = wire.advance(nowNanos)) {
      nowNanos = next.getAsLong();
    }
    nowNanos = ms * MS;
  }

  /** 16 Mbit/s of UDP. */
  private void floodForMs(int ms) {
    for (int i = 0; i < ms; i++) {
      long sentNanos = nowNanos;
      for (int packet = 0; packet < 2; packet++)
        wire.sendPacket(972, () -> packetDelaysMs.add((nowNanos - sentNanos) / MS), nowNanos);
      runUntilMs(nowNanos / MS + 1);
    }
  }

  @Test
  void aFullQueueDelaysAndDropsPacketsButStarvesNoFlow() {
    wire.set(wire.conditions().withCap(8));
    var connection = new Connection();
    floodForMs(500);
    connection.flow.send(new byte[10]);
    floodForMs(500);
    runUntilMs(2_000);
    assertEquals(1_100, packetDelaysMs.size(), 3);
    assertEquals(200, Collections.max(packetDelaysMs), 2);
    assertEquals(700, connection.arrivedAtMs, 2);
  }

  @Test
  void aPolicerDropsPacketsAndDelaysNone() {
    wire.set(wire.conditions().withCap(8).withQueue(0));
    floodForMs(1_000);
    runUntilMs(2_000);
    assertEquals(1_010, packetDelaysMs.size(), 3);
    assertEquals(100, Collections.max(packetDelaysMs));
  }

  @Test
  void anEgressCapHoldsWhateverTheLinkAllows() {
    egress.set(4, 100);
    floodForMs(1_000);
    runUntilMs(2_000);
    assertEquals(550, packetDelaysMs.size(), 3);
  }

  @Test
  void lossAndACutDropPacketsForGood() {
    wire.set(wire.conditions().withLoss(10));
    floodForMs(1_100);
    wire.set(wire.conditions().withCut());
    floodForMs(100);
    wire.set(Conditions.healthy(100));
    runUntilMs(2_000);
    assertEquals(1_800, packetDelaysMs.size(), 50);
  }

  @Test
  void bytesArriveOneDelayLater() {
    var connection = new Connection();
    connection.flow.send(new byte[10]);
    runUntilMs(500);
    assertEquals(100, connection.arrivedAtMs);
  }

  @Test
  void aCutHoldsBytesAndTheCloseUntilItHeals() {
    var connection = new Connection();
    connection.flow.send(new byte[10]);
    connection.flow.send(new byte[0]);
    runUntilMs(50);
    wire.set(wire.conditions().withCut());
    runUntilMs(5_000);
    assertEquals(0, connection.arrivedBytes);
    assertFalse(connection.finished);

    wire.set(Conditions.healthy(100));
    runUntilMs(5_001);
    assertEquals(10, connection.arrivedBytes);
    assertTrue(connection.finished);
  }

  @Test
  void connectionsShareACapEvenly() {
    wire.set(wire.conditions().withCap(8));
    var first = new Connection();
    var second = new Connection();
    first.flow.send(new byte[1_000_000]);
    second.flow.send(new byte[1_000_000]);
    runUntilMs(1_100);
    assertEquals(500_000, first.arrivedBytes, 2_000);
    assertEquals(500_000, second.arrivedBytes, 2_000);
  }

  @Test
  void aFullLinkStopsItsSenderAndDelaysAQuietFlowByOneQueue() {
    wire.set(wire.conditions().withCap(8));
    var busy = new Connection();
    var quiet = new Connection();
    busy.flow.send(new byte[1_000_000]);
    runUntilMs(200);
    quiet.flow.send(new byte[10]);
    runUntilMs(500);
    assertFalse(busy.maySend);
    assertEquals(350, quiet.arrivedAtMs, 4);
    runUntilMs(2_000);
    assertTrue(busy.maySend);
  }

  @Test
  void aReceiverThatTakesNothingStopsItsSender() {
    var connection = new Connection();
    connection.flow.send(new byte[5 << 20]);
    runUntilMs(1_000);
    assertFalse(connection.maySend);
    connection.flow.taken(2 << 20);
    assertTrue(connection.maySend);
  }
}
