package lantern.lab.bench.load;

import java.util.Locale;

/** What tells a viewer that is still dialling from one whose connection has gone silent. */
final class ViewerStory {
  private int dials;
  private long changedMicros;
  private long frameMicros;
  private String frame = "";
  private long eventMicros;
  private boolean hasHadEvent;

  void dialled(long nowMicros) {
    dials++;
    changed(nowMicros);
  }

  /** It has subscribed to all its topics, or lost its connection. */
  void changed(long nowMicros) {
    changedMicros = nowMicros;
  }

  void gotEvent(long nowMicros) {
    hasHadEvent = true;
    eventMicros = nowMicros;
  }

  void gotOtherFrame(String type, long nowMicros) {
    frame = type;
    frameMicros = nowMicros;
  }

  String tell(String state, long nowMicros) {
    return "%s for %s, after dial %d; last event %s; last other frame %s"
        .formatted(
            state,
            seconds(nowMicros - changedMicros),
            dials,
            hasHadEvent ? seconds(nowMicros - eventMicros) + " ago" : "never",
            frame.isEmpty() ? "never" : seconds(nowMicros - frameMicros) + " ago: " + frame);
  }

  private static String seconds(long micros) {
    return String.format(Locale.ROOT, "%.1f s", (double) micros / Crew.MICROS_A_SECOND);
  }
}
