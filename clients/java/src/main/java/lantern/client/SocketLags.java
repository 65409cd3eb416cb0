package lantern.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** What each open socket last heard of each home. */
final class SocketLags {
  private final Map<Object, Map<String, HomeLag>> bySocket = new HashMap<>();

  synchronized void note(Object socket, HomeLag lag) {
    bySocket.computeIfAbsent(socket, key -> new HashMap<>()).put(lag.home(), lag);
  }

  /** A socket has no topic of a home left. Returns another's word, if that now stands again. */
  synchronized Optional<HomeLag> leave(Object socket, String home) {
    var heard = bySocket.get(socket);
    var own = heard == null ? null : heard.remove(home);
    if (own == null) return Optional.empty();
    return bySocket.values().stream()
        .flatMap(homes -> Stream.ofNullable(homes.get(home)))
        .filter(other -> !other.state().equals(own.state()))
        .findFirst();
  }

  /** Returns what to tell the application of a socket's end. */
  synchronized List<HomeLag> withdraw(Object socket, boolean isNeeded) {
    var news = new ArrayList<HomeLag>();
    for (var home : List.copyOf(bySocket.getOrDefault(socket, Map.of()).keySet())) {
      if (isNeeded) news.add(new HomeLag(home, "cut_off", OptionalLong.empty()));
      else leave(socket, home).ifPresent(news::add);
    }
    bySocket.remove(socket);
    return news;
  }
}
