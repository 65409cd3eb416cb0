package lantern.storage.disk;

/** An odometer that never lags. */
public final class MemoryOdometer implements Odometer {
  private long reading;

  @Override
  public long reading() {
    return reading;
  }

  @Override
  public void set(long distance) {
    reading = distance;
  }
}
