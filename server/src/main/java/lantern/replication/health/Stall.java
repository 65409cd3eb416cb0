package lantern.replication.health;

/** What has been holding a replica up. */
public enum Stall {
  NONE(""),
  PROCESSOR(
      "its work waits far longer than its neighbours'; look for a starved processor, swapping or a full heap"),
  SLOW_DISK("its disk is slow to fsync; check the device, and what else writes to it"),
  HUNG_DISK("its disk hangs; check the device"),
  BEHIND("it cannot keep up with its neighbours; check its processors and its network"),
  UNSTEADY("it keeps falling silent; check its network, and whether it keeps restarting");

  private final String advice;

  Stall(String advice) {
    this.advice = advice;
  }

  /** What is wrong and what to do, for an operator. */
  public String advice() {
    return advice;
  }
}
