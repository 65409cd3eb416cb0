package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import lantern.base.topic.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Has a storm's code compiled before the first storm. Calm traffic hardly replays, so the compiler
 * would otherwise start on that code just when there is no processor time for it.
 *
 * <p>Once a thread has a crowd, stand-ins for some of its viewers return in small waves, each a few
 * events behind. They read the real logs, since code that is compiled for imitations is thrown
 * away. They have a {@link Delivery} of their own, so that no user is billed for them. See
 * journal/cold-code.md.
 */
public final class Rehearsal {
  /** Fewer viewers return quickly even on cold code. */
  static final int CROWD = 1000;

  /** Enough returns in all to pass the optimizing compiler's threshold of 5,000 calls. */
  static final int WAVES = 60;

  static final int VIEWERS_EACH_WAVE = 100;
  static final long WAVE_NANOS = MILLISECONDS.toNanos(500);

  private static final int MOST_EVENTS_MISSED = 6;
  private static final int MOST_TOPICS = 8;

  /** Large events would cost more than the rehearsal saves, so it ends after this much. */
  static final long MOST_BYTES = 64 << 20;

  private static final Outlet NOWHERE =
      new Outlet() {
        @Override
        public boolean hasRoom() {
          return true;
        }

        @Override
        public void send(Frame frame) {}

        @Override
        public boolean flush() {
          return true;
        }
      };

  private final Delivery real;
  private final Supplier<Delivery> newStage;
  private final List<Session> standIns = new ArrayList<>();
  private @Nullable Delivery stage;
  private int wavesLeft = WAVES;
  private int subscriptions;
  private long waveNanos;

  public Rehearsal(Delivery real, Supplier<Delivery> newStage, long nowNanos) {
    this.real = real;
    this.newStage = newStage;
    this.waveNanos = nowNanos;
  }

  /**
   * Returns whether more is waiting.
   *
   * @param isBusy real clients are waiting for this thread
   */
  public boolean work(boolean isBusy, long nowNanos) {
    if (nowNanos - waveNanos >= WAVE_NANOS) {
      waveNanos = nowNanos;
      standIns.forEach(Session::close);
      standIns.clear();
      if (wavesLeft > 0 && !isBusy && real.sessions() >= CROWD) startWave(nowNanos);
    }
    // Changes may still be on their way after the last wave, and their source waits for them.
    return stage != null && stage.work(nowNanos);
  }

  private void startWave(long nowNanos) {
    if (stage == null) stage = newStage.get();
    if (stage.counts.deliveredBytes() > MOST_BYTES) return;
    long missed = 0;
    for (Session viewer : real.sample(VIEWERS_EACH_WAVE).toList()) {
      List<TopicFeed> feeds = viewer.feeds().limit(MOST_TOPICS).toList();
      if (feeds.stream().allMatch(feed -> feed.head() == 0)) continue;
      Session standIn = stage.open(NOWHERE, nowNanos);
      standIns.add(standIn);
      if (viewer.userName() != null) standIn.setUser("rehearsal " + standIns.size());
      for (TopicFeed feed : feeds) {
        long lacks = Math.min(feed.head(), subscriptions++ % (MOST_EVENTS_MISSED + 1));
        missed += lacks;
        var cursor = new Cursor(feed.epoch(), feed.head() - lacks).renamedFor(feed.topic);
        standIn.subscribe(feed.topic, new Start.Given(cursor), nowNanos);
      }
    }
    if (missed > 0) wavesLeft--;
  }
}
