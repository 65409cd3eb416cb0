package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import lantern.KnownBug;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a client is told when its socket and the network hold what it has been sent. */
class InTransitTest {
  private static final Topic TOPIC = Scene.topic("widget");
  private static final int VALUE_BYTES = 60_000;

  private final Scene scene = new Scene(64 << 20);
  private final List<Long> publishedNanos = new ArrayList<>();

  /** The first takes 0.9 s over each value, and so lacks one of 1.8 s ago. */
  @ParameterizedTest
  @CsvSource({"66000, 0", "66000, 150000", "37000, 150000", "15000, 150000"})
  void aWatcherOnASlowLinkIsNotLiveAndBehind(int bytesPerSecond, int bufferBytes) {
    var link = new Link(bytesPerSecond, bufferBytes, watch());
    neverLiveAndBehind(link);
  }

  @Test
  void norIsASubscriberWhoseBacklogFitsTheNetwork() {
    neverLiveAndBehind(new Link(150_000, Integer.MAX_VALUE, new Start.Latest()));
  }

  @Test
  @KnownBug("proxy-hides-a-slow-link")
  void norOneWhoseBacklogFitsAProxy() {
    var link = new Link(150_000, Integer.MAX_VALUE, new Start.Latest());
    link.hasProxy = true;
    neverLiveAndBehind(link);
  }

  @Test
  void aLinkThatKeepsUpStaysLive() {
    var link = new Link(400_000, 150_000, watch());

    play(link, 300, VALUE_BYTES, () -> {});

    assertEquals(List.of(Frame.State.LIVE), link.states);
  }

  @Test
  void tcpIsSeldomAskedAboutSmallEvents() {
    var link = new Link(400_000, 150_000, new Start.Latest());

    play(link, 600, 100, () -> {});

    assertEquals(2, link.questions);
  }

  private static Start watch() {
    return new Start.Newest(new Start.Latest(), WatchPace.AT_ONCE);
  }

  private void neverLiveAndBehind(Link link) {
    // The first status has to cross the same link.
    play(link, 200, VALUE_BYTES, () -> {});
    play(
        link,
        300,
        VALUE_BYTES,
        () ->
            assertTrue(
                link.states.getLast() != Frame.State.LIVE || link.behindMillis() <= 1000,
                () -> "live, and behind by " + link.behindMillis()));

    for (int tick = 0; tick < 600; tick++) link.passTick();
    assertEquals(0, link.behindMillis());
    assertEquals(Frame.State.LIVE, link.states.getLast());
  }

  /** Publishes on every third tick. */
  private void play(Link link, int ticks, int bytes, Runnable afterEach) {
    for (int tick = 0; tick < ticks; tick++) {
      if (tick % 3 == 0) {
        scene.topics.publish(TOPIC, new byte[bytes]);
        publishedNanos.add(scene.nowNanos());
      }
      link.passTick();
      afterEach.run();
    }
  }

  /** A client behind a link that carries so many bytes a second, and holds so many more. */
  private final class Link implements Outlet {
    private record Sent(Frame frame, long throughBytes) {}

    final List<Frame.State> states = new ArrayList<>();
    int questions;

    /** That acknowledges every byte at once. */
    boolean hasProxy;

    private final Session session = scene.delivery.open(this, scene.nowNanos());
    private final ArrayDeque<Sent> onTheWay = new ArrayDeque<>();
    private final int bytesPerSecond;
    private final int bufferBytes;
    private long sentBytes;
    private long arrivedBytes;
    private long seq;

    Link(int bytesPerSecond, int bufferBytes, Start start) {
      this.bytesPerSecond = bytesPerSecond;
      this.bufferBytes = bufferBytes;
      session.subscribe(TOPIC, start);
    }

    void passTick() {
      scene.pass(100);
      arrivedBytes = Math.min(sentBytes, arrivedBytes + bytesPerSecond / 10);
      while (!onTheWay.isEmpty() && onTheWay.getFirst().throughBytes <= arrivedBytes) {
        switch (onTheWay.removeFirst().frame) {
          case Frame.Status status -> states.add(status.state());
          case Frame.Value value -> seq = value.at().seq();
          case Frame.Published event -> seq = event.seq();
          default -> {}
        }
      }
      if (hasRoom()) session.resume();
    }

    long behindMillis() {
      if (seq == publishedNanos.size()) return 0;
      return NANOSECONDS.toMillis(scene.nowNanos() - publishedNanos.get((int) seq));
    }

    @Override
    public boolean hasRoom() {
      return sentBytes - arrivedBytes <= Math.max(bufferBytes, 4096);
    }

    @Override
    public void send(Frame frame) {
      sentBytes +=
          switch (frame) {
            case Frame.Value value -> value.data().length;
            case Frame.Published event -> event.data().length;
            default -> 60;
          };
      onTheWay.add(new Sent(frame, sentBytes));
    }

    @Override
    public boolean flush() {
      return hasRoom();
    }

    @Override
    public long sentBytes() {
      return sentBytes;
    }

    @Override
    public long arrivedBytes() {
      questions++;
      return hasProxy ? sentBytes : arrivedBytes;
    }
  }
}
