package lantern.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The sockets of one of a process's loops, which may be resting from them. */
final class RestingSockets {
  private final Program process;
  private final LongSupplier readAtNanos;
  private final Consumer<Runnable> loop;
  private final List<Runnable> unread = new ArrayList<>();
  private long plans;

  RestingSockets(Program process, LongSupplier readAtNanos, Consumer<Runnable> loop) {
    this.process = process;
    this.readAtNanos = readAtNanos;
    this.loop = loop;
  }

  void arrive(Runnable read) {
    unread.add(read);
    if (unread.size() == 1) readIfRested();
  }

  /** Call it after each turn too, since that may shorten the rest. */
  void readIfRested() {
    if (unread.isEmpty() || process.ended) return;
    long atNanos = readAtNanos.getAsLong();
    if (atNanos > process.nowNanos()) {
      long plan = ++plans;
      process.world.time.after(
          atNanos - process.nowNanos(),
          () -> {
            if (plan == plans) readIfRested();
          });
      return;
    }
    var waiting = List.copyOf(unread);
    unread.clear();
    waiting.forEach(loop);
  }
}
