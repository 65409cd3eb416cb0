package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import lantern.base.peer.Metronome;

/**
 * A thread that owns cores. As the server's {@code CoreThread} and {@code PacedLoop} do, it takes
 * all waiting input and then runs one turn, and under load it naps between such rounds.
 */
public final class PaidLoop {
  private static final long PACE_NANOS = MICROSECONDS.toNanos(700);
  private static final int ROUNDS_AT_ONCE = 16;
  private static final long NEVER = Long.MAX_VALUE;

  private final Processor processor;
  private final PaidThread thread;
  private final Price turnPrice;
  private final LongSupplier turn;
  private final Queue<Runnable> inputs = new ArrayDeque<>();
  private boolean isRoundDue;
  private long spentUntilNanos;
  private long timerAtNanos = NEVER;

  /**
   * @param turn gives the longest wait for the next, or {@link Long#MAX_VALUE} for none
   */
  public PaidLoop(Processor processor, String name, Price turnPrice, LongSupplier turn) {
    this.processor = processor;
    this.thread = processor.newThread(name);
    this.turnPrice = turnPrice;
    this.turn = turn;
  }

  public void input(Runnable input) {
    inputs.add(input);
    wake();
  }

  public void wake() {
    if (isRoundDue) return;
    isRoundDue = true;
    processor.afterPaying(this::pace);
  }

  private void pace() {
    long nowNanos = processor.time.nowNanos();
    spentUntilNanos =
        Math.clamp(spentUntilNanos, nowNanos - ROUNDS_AT_ONCE * PACE_NANOS, nowNanos) + PACE_NANOS;
    long napNanos = Metronome.next(PACE_NANOS, nowNanos) - nowNanos;
    if (spentUntilNanos <= nowNanos) thread.post(this::round);
    else processor.time.after(napNanos, () -> thread.post(this::round));
  }

  private void round() {
    while (!inputs.isEmpty()) inputs.remove().run();
    isRoundDue = false;
    processor.charge(turnPrice, 1);
    long waitNanos = Math.max(0, turn.getAsLong());
    long nowNanos = processor.time.nowNanos();
    if (waitNanos >= timerAtNanos - nowNanos) return;
    long atNanos = timerAtNanos = nowNanos + waitNanos;
    // The host's clock drifts, and a timer that rings early by it would cost a second turn.
    processor.time.after(waitNanos + waitNanos / 1000, () -> ring(atNanos));
  }

  private void ring(long atNanos) {
    if (timerAtNanos != atNanos) return;
    timerAtNanos = NEVER;
    wake();
  }
}
