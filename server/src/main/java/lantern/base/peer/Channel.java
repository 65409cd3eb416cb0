package lantern.base.peer;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/** One user's share of a {@link Mesh}: a link to each neighbour, on which only it is heard. */
public final class Channel {
  private final int tag;
  private final Map<ReplicaId, Link> links = new HashMap<>();
  private @Nullable Endpoint endpoint;
  private long connections;

  Channel(int tag) {
    this.tag = tag;
  }

  public void deliverTo(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** The link to a neighbour, if it is up. */
  public @Nullable Link link(ReplicaId neighbour) {
    var link = links.get(neighbour);
    return link != null && link.isUp() ? link : null;
  }

  /** Sends a message if the link is up, and otherwise drops it. */
  public void send(ReplicaId neighbour, byte[] message, long nowNanos) {
    var link = link(neighbour);
    if (link != null) link.send(message, nowNanos);
  }

  /** How many links it has had. While that stays the same, no neighbour needs greeting. */
  public long connections() {
    return connections;
  }

  void connected(Link link) {
    connections++;
    links.put(link.peer(), link.tagged(tag));
  }

  void receive(ReplicaId from, WireReader message, long nowNanos) {
    var link = link(from);
    if (link != null && endpoint != null) endpoint.receive(link, message, nowNanos);
  }
}
