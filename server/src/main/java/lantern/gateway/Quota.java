package lantern.gateway;

import java.util.concurrent.atomic.AtomicLong;
import lantern.meter.Usage;

/** A limited amount of something that all shards draw on. */
final class Quota {
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  Quota(long limit) {
    this.limit = limit;
  }

  boolean tryTake(long amount) {
    if (used.addAndGet(amount) <= limit) return true;
    giveBack(amount);
    return false;
  }

  void giveBack(long amount) {
    used.addAndGet(-amount);
  }

  long used() {
    return used.get();
  }

  Usage usage(String name) {
    return new Usage(name, used(), limit);
  }
}
