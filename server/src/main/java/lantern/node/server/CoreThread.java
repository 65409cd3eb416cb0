package lantern.node.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.ScheduledFuture;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import org.jspecify.annotations.Nullable;

/** A thread that owns cores. It takes all waiting input, and then runs one turn. */
final class CoreThread {
  private static final System.Logger LOG = System.getLogger(CoreThread.class.getName());
  private static final int BROKEN_EXIT_CODE = 70;

  private final PacedLoop loop;
  private final AtomicBoolean turnQueued = new AtomicBoolean();
  private final Runnable runTurn = () -> guarded(this::turn);
  private @Nullable LongUnaryOperator turn;
  private @Nullable ScheduledFuture<?> timer;
  private long timerAtNanos;

  CoreThread(String name) {
    this.loop = new PacedLoop(name);
  }

  PacedLoop loop() {
    return loop;
  }

  /**
   * @param turn takes the time, and gives the latest time for the next turn
   */
  void start(LongUnaryOperator turn) {
    execute(_ -> this.turn = turn);
  }

  /** No turn runs once this returns. */
  void stop() {
    ask(_ -> turn = null).join();
    loop.shutdownGracefully(0, 0, NANOSECONDS).awaitUninterruptibly();
  }

  /** Asks for a turn, from any thread. */
  void wake() {
    if (!turnQueued.getAndSet(true) && !loop.isShuttingDown()) submit(runTurn);
  }

  /** Gives the cores input, from any thread. A turn follows. */
  void execute(LongConsumer input) {
    submit(() -> run(input));
  }

  /** Other threads outlive this one by a moment. What they hand it then ends with the process. */
  private void submit(Runnable task) {
    try {
      loop.execute(task);
      loop.rouse();
    } catch (RejectedExecutionException e) {
      if (!loop.isShuttingDown()) throw e;
    }
  }

  /** The same, on the core thread itself. */
  void run(LongConsumer input) {
    guarded(input);
    wake();
  }

  /** Hands a link's frame to its endpoint, on the core thread. */
  void deliver(Link link, ByteBuffer frame, Endpoint endpoint) {
    boolean needsTurn = !link.isOnlySignOfLife(frame);
    guarded(nowNanos -> link.deliver(frame, endpoint, nowNanos));
    if (needsTurn) wake();
  }

  <T> CompletableFuture<T> ask(LongFunction<T> question) {
    var answer = new CompletableFuture<T>();
    execute(nowNanos -> answer.complete(question.apply(nowNanos)));
    return answer;
  }

  private void turn(long nowNanos) {
    turnQueued.set(false);
    if (turn == null) return;
    long nextNanos = turn.applyAsLong(nowNanos);

    if (timer != null && timerAtNanos <= nextNanos) return;
    if (timer != null) timer.cancel(false);
    timerAtNanos = nextNanos;
    // Scheduled even when due at once, so that sockets are read between turns.
    timer = loop.schedule(this::ring, nextNanos - System.nanoTime(), NANOSECONDS);
  }

  private void ring() {
    timer = null;
    wake();
  }

  /** A core that has thrown may hold any state, so the process ends and starts from its disk. */
  private static void guarded(LongConsumer work) {
    try {
      work.accept(System.nanoTime());
    } catch (RuntimeException | Error e) {
      LOG.log(System.Logger.Level.ERROR, "the process is stopping, to be safe", e);
      Exit.halt(BROKEN_EXIT_CODE);
    }
  }
}
