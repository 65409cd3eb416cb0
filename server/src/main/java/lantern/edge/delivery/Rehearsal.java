package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lantern.base.topic.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Has a storm's code compiled before the first storm. Calm traffic hardly replays, so the compiler
 * would otherwise start on that code just when there is no processor time for it.
 *
 * <p>Once a thread has a crowd, stand-ins for some of its viewers return in small waves, each a few
 * events behind. They read the real logs, since code that is compiled for imitations is thrown
 * away. They have a {@link Delivery} of their own, so that no user is billed for them.
 *
 * <p>Waves wait while the compiler is busy. The host is then short of time, and a busy compiler
 * drops code that has not run for 50 ms from its queue. See journal/cold-code.md.
 */
public final class Rehearsal {
  /** Fewer viewers return quickly even on cold code. */
  static final int CROWD = 1000;

  /** Enough to pass the optimizing compiler's threshold of 5,000 calls. */
  static final int READS = 6000;

  /** Viewers of one topic each make nearly that many in so many waves. */
  static final int WAVES = 60;

  static final int VIEWERS_EACH_WAVE = 100;
  static final long WAVE_NANOS = MILLISECONDS.toNanos(500);

  /** A compiler that has worked for this long since the last wave was due is busy. */
  static final long BUSY_COMPILER_MILLIS = 100;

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
  private final LongSupplier compilerMillis;
  private final List<Session> standIns = new ArrayList<>();
  private @Nullable Delivery stage;
  private int wavesLeft = WAVES;
  private int subscriptions;
  private int reads;
  private long waveNanos;
  private long lastCompilerMillis;

  /**
   * @param compilerMillis how long the JVM's compilers have worked in all
   */
  public Rehearsal(
      Delivery real, Supplier<Delivery> newStage, LongSupplier compilerMillis, long nowNanos) {
    this.compilerMillis = compilerMillis;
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
      boolean isOwed = wavesLeft > 0 && reads < READS && real.sessions() >= CROWD;
      if (isOwed && !hasCompilerBeenBusy() && !isBusy) startWave(nowNanos);
    }
    // Changes may still be on their way after the last wave, and their source waits for them.
    return stage != null && stage.work(nowNanos);
  }

  private boolean hasCompilerBeenBusy() {
    long before = lastCompilerMillis;
    lastCompilerMillis = compilerMillis.getAsLong();
    return lastCompilerMillis - before >= BUSY_COMPILER_MILLIS;
  }

  private void startWave(long nowNanos) {
    if (stage == null) stage = newStage.get();
    if (stage.counts.deliveredBytes() > MOST_BYTES) return;
    int readsBefore = reads;
    for (Session viewer : real.sample(VIEWERS_EACH_WAVE).toList()) {
      List<TopicFeed> feeds = viewer.feeds().limit(MOST_TOPICS).toList();
      if (feeds.stream().allMatch(feed -> feed.head() == 0)) continue;
      Session standIn = stage.open(NOWHERE, nowNanos);
      standIns.add(standIn);
      if (viewer.userName() != null) standIn.setUser("rehearsal " + standIns.size());
      for (TopicFeed feed : feeds) {
        long lacks = Math.min(feed.head(), subscriptions++ % (MOST_EVENTS_MISSED + 1));
        if (lacks > 0) reads++;
        var cursor = new Cursor(feed.epoch(), feed.head() - lacks).renamedFor(feed.topic);
        standIn.subscribe(feed.topic, new Start.Given(cursor), nowNanos);
      }
    }
    if (reads > readsBefore) wavesLeft--;
  }
}
