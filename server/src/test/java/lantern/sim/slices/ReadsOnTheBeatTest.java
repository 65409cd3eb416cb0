package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.base.peer.Service;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import lantern.slices.consume.Upstream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica reads a topic that another column keeps. */
class ReadsOnTheBeatTest implements Watcher {
  @AutoClose private final World world = withRealWindows();

  private final Machine taker = world.in(0).getFirst();
  private final Upstream upstream = taker.process.upstream();
  private final Topic topic = world.topics.stream().filter(upstream::takes).findFirst().get();
  private final List<Long> waitsNanos = new ArrayList<>();
  private Cursor start;
  private int framesSent;

  @BeforeEach
  void publishAnEvent() {
    world.view(List.of(topic), List.of(taker));
    assertInstanceOf(Outcome.Stored.class, world.publish(world.in(1).getFirst(), topic));
    world.settle();
    start = new Cursor(upstream.head(topic).orElseThrow().epoch(), 0);
    world.watchers.add(this);
  }

  @Test
  void aStormsFirstPagesShareAFrameInEachBeat() {
    world.runFor(ofSeconds(1));
    int whenQuiet = framesSent;
    for (int i = 0; i < 2000; i++) {
      read(false);
      world.runFor(ofNanos(500_000));
    }
    int more = framesSent - 2 * whenQuiet;
    assertTrue(more <= 120, more + " more frames in a second than " + whenQuiet);

    world.runFor(ofMillis(50));
    assertEquals(2000, waitsNanos.size());
    long longestNanos = Collections.max(waitsNanos);
    assertTrue(longestNanos < ofMillis(31).toNanos(), longestNanos + " ns");
  }

  @Test
  void aLongReplayWaitsForNoBeat() {
    long startNanos = world.time.nowNanos();
    while (waitsNanos.size() < 100) {
      int pages = waitsNanos.size();
      read(true);
      while (waitsNanos.size() == pages) world.runFor(ofNanos(100_000));
    }
    long meanNanos = (world.time.nowNanos() - startNanos) / 100;
    assertTrue(meanNanos < ofMillis(6).toNanos(), meanNanos + " ns a page");
  }

  @Override
  public void received(Machine from, Machine to, Service service, byte[] frame) {
    if (from.equals(taker) && service == Service.GATEWAY) framesSent++;
  }

  private static World withRealWindows() {
    var world = new World(Settings.of(5, 1).inColumns(), 1);
    world.windowBytes = List.of(2 << 20);
    return world.settle().runFor(ofSeconds(10));
  }

  private void read(boolean underWay) {
    long askedAtNanos = world.time.nowNanos();
    upstream.read(
        new Read(topic, start, 10, 1 << 14, underWay),
        page -> {
          assertInstanceOf(Page.Events.class, page);
          waitsNanos.add(world.time.nowNanos() - askedAtNanos);
        });
  }
}
