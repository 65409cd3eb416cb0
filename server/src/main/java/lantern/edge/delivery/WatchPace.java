package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.Optional;

/** The least time between a watcher's values. There are few, so that each needs only a queue. */
public enum WatchPace {
  AT_ONCE(0),
  QUARTER_SECOND(250),
  SECOND(1000),
  FIVE_SECONDS(5000);

  static final String RULE = "every_ms is 0, 250, 1000 or 5000";

  private final int millis;

  WatchPace(int millis) {
    this.millis = millis;
  }

  static Optional<WatchPace> parse(String millis) {
    return Arrays.stream(values()).filter(it -> String.valueOf(it.millis).equals(millis)).findAny();
  }

  long nanos() {
    return MILLISECONDS.toNanos(millis);
  }
}
