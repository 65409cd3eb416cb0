package lantern.client;

import java.util.Map;

/** Checks that a watch's numbers never fall within an epoch, and holds its newest value. */
final class ValueReader extends TopicReader {
  private final long everyMillis;
  private final ValueListener listener;
  private String epoch = "";
  private long seq;
  private Runnable newest = () -> {};

  ValueReader(String topic, long everyMillis, ValueListener listener) {
    super(topic, null, listener::onError);
    this.everyMillis = everyMillis;
    this.listener = listener;
  }

  @Override
  Map<String, Object> options() {
    return Map.of("type", "watch", "every_ms", everyMillis);
  }

  @Override
  void receive(ServerFrame frame) {
    if (frame.text("type").equals("watching")) {
      answered();
      return;
    }
    long next = frame.number("seq");
    // A value that expires is followed by no_value with the same number.
    if (frame.text("epoch").equals(epoch) && next < seq) throw distrust("sent value " + next);
    epoch = frame.text("epoch");
    seq = next;
    var place = epoch + "-" + seq;
    if (frame.text("type").equals("value")) {
      var value = new ReceivedEvent(topic(), seq, place, frame.text("data"));
      newest = () -> deliver(place, () -> listener.onValue(value));
    } else {
      var none = new NoValue(topic(), seq, place, frame.text("reason"));
      newest = () -> deliver(place, () -> listener.onNoValue(none));
    }
  }

  void deliverNewest() {
    var due = newest;
    newest = () -> {};
    due.run();
  }
}
