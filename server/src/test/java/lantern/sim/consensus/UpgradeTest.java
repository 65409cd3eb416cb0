package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lantern.base.admission.Outcome;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.sim.Host;
import lantern.sim.Settings;
import lantern.sim.Wires;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/**
 * Rolls a cluster, one process at a time, to a release that has added to the peer format: a field
 * at the end of every message, a new kind of message on every link, and a new channel.
 */
class UpgradeTest {
  private static final int CLOCK_BYTES = 16;
  private static final byte[] NEW_FIELD = new WireWriter().text("a new field").toBytes();
  private static final byte[] NEW_KIND = new WireWriter().number(99).text("news").toBytes();
  private static final int HEARTBEAT_CHANNEL = 1;
  private static final int CONSENSUS_CHANNEL = 2;

  /** The links that stay open while nothing fails. */
  private static final Set<Service> LASTING =
      Set.of(Service.CONTROL, Service.BULK, Service.GATEWAY);

  private final Set<Host> upgraded = new HashSet<>();
  private final Set<Service> servicesWithNews = EnumSet.noneOf(Service.class);

  @Test
  void noPublishFailsAndNoLinkIsClosedForWhatIsNew() {
    try (var world = World.running(Settings.of(3, 3), 1)) {
      world.wires.rewrite = this::asTheNextRelease;
      var gateway = world.addGateway(world.in(1).getFirst().region);
      world.view(world.topics, List.of(gateway));
      world.view(world.topics, world.in(0));
      world.settle();

      for (var machine : world.machines) {
        var process = machine.process;
        process.input(() -> process.replica.drain(process.nowNanos()));
        world.runUntil("it has drained", () -> process.replica.isDrained(process.nowNanos()));
        upgraded.add(machine.kill());
        world.settle().runFor(ofSeconds(3));
        publishThroughEveryHost(world);
      }
      gateway.kill(true);
      upgraded.add(gateway);
      world.settle().runFor(ofSeconds(3));
      publishThroughEveryHost(world);
      world.settle();

      assertTrue(servicesWithNews.containsAll(LASTING));
    }
  }

  private static void publishThroughEveryHost(World world) {
    var links =
        world.hosts().stream()
            .flatMap(host -> host.running().ends.stream())
            .filter(end -> LASTING.contains(end.service))
            .toList();
    for (var host : world.hosts()) {
      for (var topic : List.of(world.topics.getFirst(), world.topics.getLast())) {
        assertInstanceOf(Outcome.Stored.class, world.publish(host, topic));
      }
    }
    world.runFor(ofMillis(500));
    assertEquals(0, links.stream().filter(Wires.End::isClosed).count(), "links closed");
  }

  private List<byte[]> asTheNextRelease(Wires.End from, byte[] frame, int headBytes) {
    if (!upgraded.contains(from.process.host)) return List.of(frame);
    servicesWithNews.add(from.service);
    byte[] head = Arrays.copyOf(frame, headBytes);
    if (from.service == Service.GATEWAY) {
      var in = new WireReader(Arrays.copyOfRange(frame, headBytes, frame.length));
      var out = new WireWriter();
      while (in.hasMore()) out.bytes(NEW_KIND).bytes(join(in.bytes(), NEW_FIELD));
      return List.of(join(head, out.toBytes()));
    }
    // Read as a channel's number where a link has channels, and otherwise as a kind.
    var frames = new ArrayList<byte[]>();
    frames.add(join(frame, NEW_FIELD));
    frames.add(join(Arrays.copyOf(frame, CLOCK_BYTES), NEW_KIND));
    if (headBytes > CLOCK_BYTES && from.service == Service.BULK) frames.add(join(head, NEW_KIND));
    if (headBytes > CLOCK_BYTES
        && from.service == Service.CONTROL
        && frame[CLOCK_BYTES] != HEARTBEAT_CHANNEL) {
      int laneBytes = frame[CLOCK_BYTES] == CONSENSUS_CHANNEL ? 1 : 0;
      frames.add(join(Arrays.copyOf(frame, headBytes + laneBytes), NEW_KIND));
    }
    return frames;
  }

  private static byte[] join(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }
}
