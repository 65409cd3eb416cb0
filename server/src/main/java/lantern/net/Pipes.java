package lantern.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import lantern.peer.Pipe;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a working TCP connection to one replica; either end may dial. TCP's back-off outlasts a
 * cut, so a silent connection is replaced, and a new call is made each second. Earlier calls ring
 * on meanwhile, since the path may only be long.
 */
final class Pipes {
  /** Over the longest round trip that links are meant for. */
  static final long ANSWER_NANOS = SECONDS.toNanos(7);

  private static final long SILENT_NANOS = MILLISECONDS.toNanos(1500);
  private static final long REDIAL_NANOS = SECONDS.toNanos(1);
  private static final int CALLS_MAX = 8;

  private static final class Open {
    final Pipe pipe;
    boolean answered;

    Open(Pipe pipe) {
      this.pipe = pipe;
    }

    boolean works(long nowNanos) {
      return !pipe.isClosed()
          && nowNanos - pipe.heardAtNanos() < (answered ? SILENT_NANOS : ANSWER_NANOS);
    }
  }

  private final Supplier<Pipe> dial;
  private final boolean prefersDialled;
  private final List<Pipe> calls = new ArrayList<>();
  private long calledAtNanos;
  private @Nullable Open dialled;
  private @Nullable Open accepted;

  /**
   * @param prefersDialled true at just one end, so that both choose alike if both have dialled
   */
  Pipes(Supplier<Pipe> dial, boolean prefersDialled) {
    this.dial = dial;
    this.prefersDialled = prefersDialled;
  }

  /** The greeting has been sent or read. */
  void opened(Pipe pipe) {
    boolean ours = calls.remove(pipe);
    var replaced = ours ? dialled : accepted;
    if (replaced != null) replaced.pipe.close();
    if (ours) {
      dialled = new Open(pipe);
      hangUpCalls();
    } else {
      accepted = new Open(pipe);
    }
  }

  void heard(Pipe pipe) {
    if (dialled != null && dialled.pipe.equals(pipe)) dialled.answered = true;
    if (accepted != null && accepted.pipe.equals(pipe)) accepted.answered = true;
  }

  /** The one to send on. The other falls silent, and the edge collects it. */
  @Nullable Pipe working(long nowNanos) {
    var first = prefersDialled ? dialled : accepted;
    var second = prefersDialled ? accepted : dialled;
    if (first != null && first.works(nowNanos)) return first.pipe;
    return second != null && second.works(nowNanos) ? second.pipe : null;
  }

  /** Dials if need be, and gives the connections to report on: all that are open, if none works. */
  List<Pipe> tend(long nowNanos) {
    var working = working(nowNanos);
    if (working != null) {
      hangUpCalls();
      return List.of(working);
    }
    calls.removeIf(Pipe::isClosed);
    if (calls.isEmpty() || (calls.size() < CALLS_MAX && nowNanos - calledAtNanos >= REDIAL_NANOS)) {
      calledAtNanos = nowNanos;
      calls.add(dial.get());
    }
    var open = new ArrayList<Pipe>();
    if (dialled != null) open.add(dialled.pipe);
    if (accepted != null) open.add(accepted.pipe);
    return open;
  }

  private void hangUpCalls() {
    calls.forEach(Pipe::close);
    calls.clear();
  }
}
