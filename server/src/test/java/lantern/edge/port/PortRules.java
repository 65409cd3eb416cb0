package lantern.edge.port;

import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Lends the simulator those of the port's rules that need no socket. */
public final class PortRules {
  public static final long WRITE_NANOS = Pressure.WRITE_NANOS;

  /** One shard's {@link Lobby}. */
  public static final class Entrance<T> {
    private final Lobby<T> lobby;

    public Entrance(int startsAtATime, Predicate<T> tryStart, Consumer<T> sendAway, long nowNanos) {
      Predicate<T> alwaysGoes =
          socket -> {
            sendAway.accept(socket);
            return true;
          };
      lobby = new Lobby<>(startsAtATime, tryStart, alwaysGoes, nowNanos);
    }

    /** Its first bytes show it to be a browser's. */
    public void add(T socket, long nowNanos) {
      lobby.add(socket, true, nowNanos);
    }

    public void compareWith(long elsewhereNanos) {
      lobby.compareWith(OptionalLong.of(elsewhereNanos));
    }

    public void giveWay(long liveWaitNanos) {
      lobby.giveWay(liveWaitNanos);
    }

    public long waitNanos(long nowNanos) {
      return lobby.waitNanos(nowNanos);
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
