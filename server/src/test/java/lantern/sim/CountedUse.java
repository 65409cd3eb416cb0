package lantern.sim;

import java.util.function.LongSupplier;
import lantern.replication.health.ProcessorUse;

/** Where work is free, a host has one processor, and uses it only when a scenario says so. */
public final class CountedUse implements ProcessorUse {
  long turnsNanos;
  long otherThreadsNanos;
  long queuedNanos;
  long stolenNanos;
  LongSupplier portNanos = () -> 0;

  @Override
  public double processors() {
    return 1;
  }

  @Override
  public long processNanos() {
    return turnsNanos + otherThreadsNanos + portNanos.getAsLong();
  }

  @Override
  public long coreThreadNanos() {
    return turnsNanos;
  }

  @Override
  public long queuedNanos() {
    return queuedNanos;
  }

  @Override
  public long stolenNanos() {
    return stolenNanos;
  }
}
