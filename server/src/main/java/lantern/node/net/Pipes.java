package lantern.node.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import lantern.base.peer.Pipe;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a working TCP connection to one replica; either end may dial. TCP's back-off outlasts a
 * cut, so a connection that does not answer is replaced.
 */
final class Pipes {
  /** Over the longest round trip that links are meant for. */
  static final long ANSWER_NANOS = SECONDS.toNanos(7);

  private static final long REDIAL_NANOS = SECONDS.toNanos(1);
  private static final int CALLS_MAX = 8;

  private final class Open {
    final Pipe pipe;

    /** The first question since anything was heard. */
    long askedAtNanos;

    Open(Pipe pipe, long nowNanos) {
      this.pipe = pipe;
      this.askedAtNanos = nowNanos;
    }

    boolean isAwaited() {
      return askedAtNanos - pipe.heardAtNanos() >= 0;
    }

    boolean works(long nowNanos) {
      return !pipe.isClosed() && (!isAwaited() || nowNanos - askedAtNanos < patienceNanos);
    }
  }

  private final Supplier<Pipe> dial;
  private final boolean prefersDialled;
  private final List<Pipe> calls = new ArrayList<>();
  private long callAtNanos;
  private long patienceNanos = ANSWER_NANOS;
  private @Nullable Open dialled;
  private @Nullable Open accepted;

  /**
   * @param prefersDialled true at just one end, so that both choose alike if both have dialled
   */
  Pipes(Supplier<Pipe> dial, boolean prefersDialled, long nowNanos) {
    this.dial = dial;
    this.prefersDialled = prefersDialled;
    this.callAtNanos = nowNanos;
  }

  /** The greeting has been sent or read. */
  void opened(Pipe pipe, long nowNanos) {
    boolean ours = calls.remove(pipe);
    close(ours ? dialled : accepted);
    if (ours) {
      dialled = new Open(pipe, nowNanos);
      // The path may have grown longer, which is why the last connection seemed dead.
      patienceNanos = ANSWER_NANOS;
      hangUpCalls();
    } else {
      accepted = new Open(pipe, nowNanos);
    }
  }

  void answered(Pipe pipe, long roundTripNanos) {
    patienceNanos = Math.clamp(roundTripNanos + REDIAL_NANOS, REDIAL_NANOS, ANSWER_NANOS);
    if (first() instanceof Open first && first.pipe.equals(pipe)) close(second());
    hangUpCalls();
  }

  @Nullable Pipe working(long nowNanos) {
    if (first() instanceof Open first && first.works(nowNanos)) return first.pipe;
    return second() instanceof Open second && second.works(nowNanos) ? second.pipe : null;
  }

  /** Sends a frame that will be answered, on every connection that is open. */
  void ask(Signal question, long nowNanos) {
    for (var open : Arrays.asList(dialled, accepted)) {
      if (open == null || open.pipe.isClosed()) continue;
      if (!open.isAwaited()) open.askedAtNanos = nowNanos;
      question.sendOn(open.pipe);
    }
  }

  /**
   * Dials if no connection works.
   *
   * @param urgent whether to call again while earlier calls still ring
   */
  void tick(boolean urgent, long nowNanos) {
    if (nowNanos - callAtNanos < 0 || working(nowNanos) != null) return;
    calls.removeIf(Pipe::isClosed);
    if (calls.size() >= (urgent ? CALLS_MAX : 1)) return;
    callAtNanos = nowNanos + REDIAL_NANOS;
    calls.add(dial.get());
  }

  void closeAll() {
    close(dialled);
    close(accepted);
  }

  private @Nullable Open first() {
    return prefersDialled ? dialled : accepted;
  }

  private @Nullable Open second() {
    return prefersDialled ? accepted : dialled;
  }

  private static void close(@Nullable Open open) {
    if (open != null) open.pipe.close();
  }

  private void hangUpCalls() {
    calls.forEach(Pipe::close);
    calls.clear();
  }
}
