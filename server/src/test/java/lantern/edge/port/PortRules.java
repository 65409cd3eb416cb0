package lantern.edge.port;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Lends the simulator those of the port's rules that need no socket. */
public final class PortRules {
  public static final long WRITE_NANOS = Pressure.WRITE_NANOS;

  /** One shard's {@link Lobby}. */
  public static final class Entrance<T> {
    private final Lobby<T> lobby;

    public Entrance(int startsAtATime, Consumer<T> start, Consumer<T> sendAway, long nowNanos) {
      lobby = new Lobby<>(startsAtATime, start, sendAway, nowNanos);
    }

    /** Under TLS its first bytes do not show it to be a viewer's. */
    public void add(T socket, long nowNanos) {
      lobby.add(socket, false, nowNanos);
    }

    /** Returns whether more wait. */
    public boolean work(boolean isBehind, long nowNanos) {
      lobby.work(isBehind, nowNanos);
      return !lobby.isEmpty();
    }
  }

  private final Pressure pressure;

  public PortRules(int processors, LongSupplier processCpuNanos, long nowNanos) {
    pressure = new Pressure(processors, processCpuNanos, nowNanos);
  }

  /** See {@link Pressure#lingerNanos}. */
  public long lingerNanos(long newWrites, long nowNanos) {
    return pressure.lingerNanos(newWrites, nowNanos);
  }
}
