package lantern.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import lantern.peer.Pipe;

/** The TCP connections that carry datagrams to one replica. */
final class Session {
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(1500);
  private static final long IDLE_NANOS = SECONDS.toNanos(30);
  private static final int QUEUE_MAX_BYTES = 1 << 20;
  private static final byte[] NOTHING = {};

  private final Supplier<Pipe> dial;
  private final List<Pipe> open = new ArrayList<>();
  private final List<Pipe> dialled = new ArrayList<>();
  private long usedAtNanos;

  Session(Supplier<Pipe> dial) {
    this.dial = dial;
  }

  void opened(Pipe pipe, long nowNanos) {
    usedAtNanos = nowNanos;
    dialled.remove(pipe);
    open.add(pipe);
  }

  void send(byte[] datagram, long nowNanos) {
    usedAtNanos = nowNanos;
    if (!open.isEmpty() && open.getLast().queuedBytes() < QUEUE_MAX_BYTES)
      open.getLast().send(NOTHING, datagram);
  }

  void tick(long nowNanos) {
    for (var pipe : open) {
      if (nowNanos - pipe.heardAtNanos() > SILENT_NANOS) pipe.close();
      else pipe.send(NOTHING, NOTHING);
    }
    open.removeIf(Pipe::isClosed);
    dialled.removeIf(Pipe::isClosed);
    if (open.isEmpty() && dialled.isEmpty() && nowNanos - usedAtNanos < IDLE_NANOS)
      dialled.add(dial.get());
  }
}
