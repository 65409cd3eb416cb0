package lantern.client;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks each event's number before the listener sees it. */
final class EventReader extends TopicReader {
  private final int last;
  private final TopicListener listener;

  /** Known once the current request has been answered. */
  private @Nullable String epoch;

  private long seq;
  private long head;

  EventReader(String topic, @Nullable String cursor, int last, TopicListener listener) {
    super(topic, cursor, listener::onError);
    this.last = last;
    this.listener = listener;
  }

  static EventReader scout(String topic, int last) {
    var deaf =
        new TopicListener() {
          @Override
          public void onEvent(ReceivedEvent event) {}

          @Override
          public void onError(SubscribeException error) {}
        };
    return new EventReader(topic, null, last, deaf);
  }

  @Override
  EventReader newScout() {
    return scout(topic(), last);
  }

  @Override
  void startAt(String place) {
    cursorOr(place);
    super.startAt(place);
  }

  @Override
  Map<String, Object> options() {
    return last > 0 ? Map.of("type", "subscribe", "last", last) : Map.of("type", "subscribe");
  }

  @Override
  Map<String, Object> ask() {
    epoch = null;
    return super.ask();
  }

  @Override
  void receive(ServerFrame frame) {
    long next = frame.number("seq");
    boolean isEvent = frame.text("type").equals("event");
    if (!isEvent) {
      epoch = frame.text("epoch");
      head = Math.max(next, frame.optionalNumber("head").orElse(0));
    } else if (epoch == null || next != seq + 1) {
      throw distrust("sent event " + next);
    }
    seq = next;
    var place = epoch + "-" + seq;
    if (isEvent) {
      var event = new ReceivedEvent(topic(), seq, place, frame.text("data"));
      deliver(place, () -> listener.onEvent(event));
    } else {
      begin(frame, place);
    }
    if (seq == head) deliver(place, () -> listener.onCaughtUp(place));
  }

  private void begin(ServerFrame frame, String place) {
    if (frame.text("type").equals("reset")) {
      var wait = Duration.ofMillis(frame.optionalNumber("wait_ms").orElse(0));
      var reset = new TopicReset(topic(), seq, place, frame.text("reason"), wait);
      deliver(place, () -> listener.onReset(reset));
    } else if (place.equals("0".equals(cursor()) ? epoch + "-0" : cursorOr(place))) {
      deliver(place, () -> {});
    } else {
      throw distrust("resumed from " + place);
    }
    answered();
  }
}
