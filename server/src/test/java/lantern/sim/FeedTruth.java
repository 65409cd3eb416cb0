package lantern.sim;

import static lantern.sim.Judge.require;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import lantern.base.topic.Feed;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.sim.Truth.Stored;

/** What the parts of feeds hold in one history of a lane, and the judge of that. */
final class FeedTruth {
  private static final String SWITCH = "reset by a switch";

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

  /** A switch also stands for the numbers that it skips. */
  private final Map<Topic, NavigableMap<Long, Stored>> parts = new LinkedHashMap<>();

  /**
   * Takes the next committed entry.
   *
   * @param events those of ordinary topics, with their time
   * @param shown those of parts. A switch has no data
   */
  void record(long position, List<TopicEvent> events, List<TopicEvent> shown) {
    var found = new HashMap<Topic, List<String>>();
    var owed = new HashMap<Topic, List<String>>();
    for (var part : parts.keySet()) {
      if (Feed.isOnAt(head(part))) owed.put(part, owedTo(part, events));
    }
    for (var event : shown) {
      var part = event.topic();
      boolean isSwitch = event.data().length == 0;
      require(
          isSwitch
              ? event.seq() > head(part) && event.seq() % Feed.RANGE == 0
              : event.seq() == head(part) + 1,
          "a part's numbers have no gap and no repeat between switches");
      String data = isSwitch ? SWITCH : Batches.name(event.data());
      if (isSwitch) owed.remove(part);
      else found.computeIfAbsent(part, _ -> new ArrayList<>()).add(data);
      parts
          .computeIfAbsent(part, _ -> new TreeMap<>())
          .put(event.seq(), new Stored(data, null, position));
    }
    owed.values().removeIf(List::isEmpty);
    require(found.equals(owed), "between switches, a feed equals its lane's committed events");
  }

  long head(Topic part) {
    return parts.containsKey(part) ? parts.get(part).lastKey() : 0;
  }

  Stored event(Topic part, long seq) {
    return parts.get(part).ceilingEntry(seq).getValue();
  }

  private static List<String> owedTo(Topic part, List<TopicEvent> events) {
    String name = part.name();
    String prefix = name.substring(0, name.indexOf('*'));
    int number = name.charAt(name.length() - 1) - '0';
    return events.stream()
        .filter(it -> it.topic().name().startsWith(prefix) && !it.topic().isHidden())
        .filter(it -> it.topic().laneAmong(8) == number)
        .map(FeedTruth::wrapped)
        .toList();
  }

  private static String wrapped(TopicEvent event) {
    String data = Batches.name(event.data());
    return "{\"topic\":\"%s\",\"seq\":%d,\"time\":\"%s\",%s}"
        .formatted(
            event.topic(),
            event.seq(),
            TIME.format(Instant.ofEpochMilli(event.timeMillis())),
            Batches.isReset(data) ? "\"reset\":true" : "\"data\":" + data);
  }
}
