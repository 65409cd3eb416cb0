package lantern.sim;

import java.time.Duration;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.edge.delivery.Claim;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Outlet;
import lantern.edge.delivery.Session;
import lantern.edge.delivery.Start;

/** A client that brings one cursor, notes how it is answered, and leaves. */
public final class Visitor implements Outlet {
  /**
   * @param kind {@code SUBSCRIBED}, a reset's reason, or an error's code
   * @param head null with an error
   */
  public record Answer(String kind, Cursor head) {}

  /** Null until it has come. */
  public Answer answer;

  /** What that answer said. */
  public Epoch quietSince;

  public Claim claim;

  /** What {@link #alsoAskTheStore} found. */
  public boolean hasExpiredInStore;

  private final Program process;
  private final Session session;
  private boolean isStalled;

  public Visitor(Host host) {
    this.process = host.running();
    this.session = process.delivery().open(this, process.nowNanos());
  }

  public Visitor ask(Topic topic, Start start) {
    process.input(() -> session.subscribe(topic, start));
    return this;
  }

  /** Reads from a replica's own lanes, where no other cursor's page can stand in. */
  public void alsoAskTheStore(Topic topic, Cursor cursor) {
    var read = new Topics.Read(topic, cursor, 1, 1 << 16, false);
    var store = ((Instance) process).indexes.topics();
    process.input(
        () ->
            store.read(
                read.arrivedAt(process.nowNanos()),
                page -> hasExpiredInStore = page instanceof Topics.Page.Expired));
  }

  /** Its socket fills, so that its session has no turn until {@link #resume}. */
  public Visitor stall() {
    isStalled = true;
    process.input(() -> session.say(new Frame.Ping()));
    process.world.runFor(Duration.ofMillis(1));
    return this;
  }

  public void resume() {
    isStalled = false;
    process.input(session::resume);
  }

  public Answer awaitAnswer() {
    process.world.runUntil("a cursor is answered", () -> answer != null);
    return answer;
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public boolean flush() {
    return !isStalled;
  }

  @Override
  public void send(Frame frame) {
    if (answer != null) return;
    if (frame instanceof Frame.Subscribed subscribed) quietSince = subscribed.quietSince();
    if (frame instanceof Frame.Subscribed subscribed) claim = subscribed.claim();
    if (frame instanceof Frame.Reset reset) quietSince = reset.quietSince();
    answer =
        switch (frame) {
          case Frame.Subscribed(_, var at, long head, _, _) ->
              new Answer("SUBSCRIBED", new Cursor(at.epoch(), head));
          case Frame.Reset(_, var at, var reason, _) -> new Answer(reason.name(), at);
          case Frame.Failure failure -> new Answer(failure.code().name(), null);
          default -> null;
        };
    if (answer != null) process.world.time.after(0, () -> process.input(session::close));
  }
}
