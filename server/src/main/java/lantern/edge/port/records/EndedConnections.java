package lantern.edge.port.records;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.stream.Stream;
import lantern.base.topic.Topic;

/** One thread's connections that ended last, within a budget. */
public final class EndedConnections {
  /** So that a page which reconnects in a loop cannot push out everyone else's. */
  static final int MAX_FOR_EACH_USER = 32;

  /** By their numbers, the oldest first. */
  private final SequencedMap<Long, ConnectionRecord> records = new LinkedHashMap<>();

  private static final class OfUser {
    final List<Long> numbers = new ArrayList<>(1);

    /** The end of the last that made room for a later one of the same user. */
    OptionalLong forgottenNanos = OptionalLong.empty();
  }

  /** The end of the last that was dropped for the budget. */
  private OptionalLong forgottenNanos = OptionalLong.empty();

  private final Map<String, OfUser> byUser = new HashMap<>();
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
      var own = byUser.computeIfAbsent(user, _ -> new OfUser());
      own.numbers.add(number);
      // Nor may a few records of a thousand topics each.
      long most = Math.clamp(maxBytes / 8 / ended.heapBytes(), 1, MAX_FOR_EACH_USER);
      while (own.numbers.size() > most) own.forgottenNanos = forget(own.numbers.getFirst());
    }
    while (bytes > maxBytes) forgottenNanos = forget(records.firstEntry().getKey());
  }

  public ConnectionQuery.Matches select(ConnectionQuery query) {
    var found = query.select(find(query).toList()).forgetting(forgottenNanos);
    for (var user : byUser.entrySet()) {
      if (query.wantsUser(user.getKey())) found = found.forgetting(user.getValue().forgottenNanos);
    }
    return found;
  }

  public Stream<ConnectionRecord> find(ConnectionQuery query) {
    return records.values().stream()
        .filter(it -> query.wantsUser(it.user()))
        .map(it -> query.topic() instanceof Topic topic ? it.on(topic) : it)
        .filter(it -> query.wants(it.session()));
  }

  /** Returns when it ended. */
  private OptionalLong forget(Long number) {
    var ended = requireNonNull(records.remove(number));
    bytes -= ended.heapBytes();
    if (ended.user() instanceof String user) {
      byUser.computeIfPresent(
          user, (_, own) -> own.numbers.remove(number) && own.numbers.isEmpty() ? null : own);
    }
    return OptionalLong.of(ended.atNanos());
  }
}
