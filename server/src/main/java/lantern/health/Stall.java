package lantern.health;

/** What has been holding a replica up. The order is part of the peer format. */
public enum Stall {
  NONE(""),
  PROCESSOR("it keeps pausing; look for a starved processor, swapping or a full heap"),
  SLOW_DISK("its disk is slow to fsync; check the device, and what else writes to it"),
  HUNG_DISK("its disk hangs; check the device");

  private final String advice;

  Stall(String advice) {
    this.advice = advice;
  }

  /** What is wrong and what to do, for an operator. */
  public String advice() {
    return advice;
  }
}
