package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Outlet;
import lantern.edge.delivery.Session;

/** The server's end of one viewer's WebSocket. Its client reads at once, so it is never full. */
final class PaidSocket implements Outlet {
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(1);

  /** As many of the scene's events as fill the port's buffer. */
  private static final int FRAMES_IN_A_WRITE = 32;

  final PaidShard shard;

  private final Onlooker client;
  private final Processor processor;
  private Session session;
  private int frames;
  private List<Frame.Published> events = new ArrayList<>();
  private boolean hasClientLeft;
  private boolean isClosed;

  PaidSocket(PaidPort port, Onlooker client) {
    this.shard = port.nextShard();
    this.client = client;
    this.processor = port.processor;
    shard.adopt(this);
  }

  /** It has left the lobby. */
  boolean tryStart() {
    if (!hasClientLeft) shard.loop.read(this::shakeHands);
    return !hasClientLeft;
  }

  void askRoundTrip() {
    read(() -> session.answerRoundTrip());
  }

  /** The server goes on writing to it until it next reads it. */
  void leave() {
    hasClientLeft = true;
    if (session != null) read(this::close);
  }

  void hangUp() {
    processor.charge(Price.CLIENT_WRITE, 1);
    close();
    if (!hasClientLeft) client.noteHungUp();
    hasClientLeft = true;
  }

  private void read(Runnable step) {
    shard.loop.read(
        () -> {
          if (isClosed) return;
          processor.charge(Price.CLIENT_READ, 1);
          step.run();
        });
  }

  private void shakeHands() {
    processor.charge(Price.HANDSHAKE, 1);
    shard.port.scores.add(Scoreboard.Count.HANDSHAKES, 1);
    processor.afterPaying(
        () -> processor.time.after(ROUND_TRIP_NANOS, () -> shard.loop.read(this::upgrade)));
  }

  private void upgrade() {
    if (hasClientLeft) return;
    processor.charge(Price.UPGRADE, 1);
    if (!shard.port.process.isReady()) {
      hangUp();
      return;
    }
    shard.members.add(this);
    session = shard.delivery.open(this, shard.nowNanos());
    session.setHeartbeat(Onlooker.HEARTBEAT_SECONDS);
    processor.charge(Price.SUBSCRIBE, client.topics());
    client.subscribe(shard.port.process, session);
  }

  private void close() {
    isClosed = true;
    shard.members.remove(this);
    if (session != null) session.close();
  }

  @Override
  public boolean hasRoom() {
    return frames < FRAMES_IN_A_WRITE;
  }

  /** The judge sees each frame now, and the client times it once the write is paid for. */
  @Override
  public void send(Frame frame) {
    frames++;
    processor.charge(frame instanceof Frame.Published ? Price.EVENT_FRAME : Price.OTHER_FRAME, 1);
    if (frame instanceof Frame.Status) shard.port.scores.add(Scoreboard.Count.STATUS_FRAMES, 1);
    if (frame instanceof Frame.Published event) events.add(event);
    if (!hasClientLeft) client.check(frame);
  }

  @Override
  public boolean isEmpty() {
    return frames == 0;
  }

  @Override
  public boolean flush() {
    if (frames == 0) return true;
    frames = 0;
    processor.charge(Price.CLIENT_WRITE, 1);
    var written = events;
    events = new ArrayList<>();
    boolean isAskedToWait = session.asksForPatience();
    if (isAskedToWait) processor.charge(Price.OTHER_FRAME, 1);
    if (!hasClientLeft) processor.afterPaying(() -> client.noteWrite(this, written, isAskedToWait));
    return true;
  }
}
