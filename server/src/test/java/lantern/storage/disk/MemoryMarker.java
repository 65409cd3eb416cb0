package lantern.storage.disk;

/** A marker that lasts as long as the test keeps it. */
public final class MemoryMarker implements Marker {
  public long token = NO_TOKEN;

  /** As it does when a machine is reverted. That is noticed once. */
  public boolean hasClockLeapt;

  Runnable onSet = () -> {};

  @Override
  public long token() {
    return token;
  }

  @Override
  public void set(long token) {
    this.token = token;
    onSet.run();
  }

  @Override
  public boolean noticesRevert() {
    boolean noticed = hasClockLeapt;
    hasClockLeapt = false;
    return noticed;
  }
}
