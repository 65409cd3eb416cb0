package lantern.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** What each open socket last heard of each home. */
final class SocketLags {
  private final Map<Object, Map<String, HomeLag>> bySocket = new HashMap<>();

  synchronized void note(Object socket, HomeLag lag) {
    bySocket.computeIfAbsent(socket, key -> new HashMap<>()).put(lag.home(), lag);
  }

  /**
   * Returns what to tell the application of a socket's end. If it is no longer needed, the word of
   * one that is still open stands again.
   */
  synchronized List<HomeLag> withdraw(Object socket, boolean isNeeded) {
    var heard = bySocket.remove(socket);
    var news = new ArrayList<HomeLag>();
    if (heard == null) return news;
    for (var own : heard.values()) {
      if (isNeeded) {
        news.add(new HomeLag(own.home(), "cut_off", OptionalLong.empty()));
      } else {
        bySocket.values().stream()
            .flatMap(homes -> homes.values().stream())
            .filter(other -> other.home().equals(own.home()) && !other.state().equals(own.state()))
            .findFirst()
            .ifPresent(news::add);
      }
    }
    return news;
  }
}
