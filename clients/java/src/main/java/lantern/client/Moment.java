package lantern.client;

/**
 * A time on both clocks. Deadlines go by the steady one, which nobody can set. But that one stands
 * still in a suspended machine, while keys expire at the home.
 */
record Moment(long steadyMillis, long wallMillis) {
  static Moment now() {
    return new Moment(System.nanoTime() / 1_000_000, System.currentTimeMillis());
  }

  Moment plus(long millis) {
    return new Moment(steadyMillis + millis, wallMillis + millis);
  }
}
