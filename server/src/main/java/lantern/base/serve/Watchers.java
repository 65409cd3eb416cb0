package lantern.base.serve;

import java.util.ArrayList;
import java.util.List;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Change;

/** The taps that watch one topic. It never changes, so it can be used without a lock. */
public record Watchers(Topic topic, List<TapQueue> taps) {
  public static Watchers none(Topic topic) {
    return new Watchers(topic, List.of());
  }

  public Watchers with(TapQueue tap) {
    if (taps.contains(tap)) return this;
    var more = new ArrayList<>(taps);
    more.add(tap);
    return new Watchers(topic, List.copyOf(more));
  }

  public Watchers without(TapQueue tap) {
    var fewer = new ArrayList<>(taps);
    return fewer.remove(tap) ? new Watchers(topic, List.copyOf(fewer)) : this;
  }

  public boolean isEmpty() {
    return taps.isEmpty();
  }

  /** If not, an event would reach them only as a jump, and need not be decompressed. */
  public boolean haveRoom() {
    for (int i = 0; i < taps.size(); i++) if (taps.get(i).hasRoom()) return true;
    return false;
  }

  public void publish(Epoch epoch, TopicEvent event) {
    tell(new Change.Published(epoch, event));
  }

  public void jump(Cursor head) {
    tell(new Change.Jumped(topic, head));
  }

  private void tell(Change change) {
    for (int i = 0; i < taps.size(); i++) taps.get(i).add(change);
  }
}
