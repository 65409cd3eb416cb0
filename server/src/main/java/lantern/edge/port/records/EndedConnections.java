package lantern.edge.port.records;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import lantern.base.topic.Topic;

/** One thread's connections that ended last, within a budget. */
public final class EndedConnections {
  /** So that a page which reconnects in a loop cannot push out everyone else's. */
  static final int MAX_FOR_EACH_USER = 32;

  /** By their numbers, the oldest first. */
  private final SequencedMap<Long, ConnectionRecord> records = new LinkedHashMap<>();

  private final Map<String, List<Long>> byUser = new HashMap<>();
  private final long maxBytes;
  private long bytes;
  private long lastNumber;

  public EndedConnections(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * One with no user and no topic is left out, since anybody can make those and nobody looks for
   * them.
   */
  public void add(ConnectionRecord ended) {
    var session = ended.session();
    if (ended.user() == null && session.places().isEmpty() && session.notices().isEmpty()) return;
    Long number = ++lastNumber;
    records.put(number, ended);
    bytes += ended.heapBytes();
    if (ended.user() instanceof String user) {
      var own = byUser.computeIfAbsent(user, _ -> new ArrayList<>(1));
      own.add(number);
      // Nor may a few records of a thousand topics each.
      long most = Math.clamp(maxBytes / 8 / ended.heapBytes(), 1, MAX_FOR_EACH_USER);
      while (own.size() > most) forget(own.getFirst());
    }
    while (bytes > maxBytes) forget(records.firstEntry().getKey());
  }

  public Stream<ConnectionRecord> find(ConnectionQuery query) {
    return records.values().stream()
        .filter(it -> query.wantsUser(it.user()))
        .map(it -> query.topic() instanceof Topic topic ? it.on(topic) : it)
        .filter(it -> query.wants(it.session()));
  }

  private void forget(Long number) {
    var ended = requireNonNull(records.remove(number));
    bytes -= ended.heapBytes();
    if (ended.user() instanceof String user) {
      byUser.computeIfPresent(user, (_, own) -> own.remove(number) && own.isEmpty() ? null : own);
    }
  }
}
