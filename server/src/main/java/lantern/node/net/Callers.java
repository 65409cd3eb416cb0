package lantern.node.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.topic.Sha256;

/**
 * Tells this cluster's replicas from their namesakes in another, where neither cluster has a name.
 * A caller must be the process at the address that the config file lists for its id. Either its own
 * file gives it that address too, or it has answered a call there. If nobody answers there, it may
 * have moved, and passes if the two files agree on where some third replica is.
 */
final class Callers {
  private static final int OTHERS_SENT = 16;

  /** A call to a replica's listed address, made because this process used its id. */
  private record CallBack(long process, Connection connection) {}

  private final Addresses addresses;
  private final Dialler dialler;
  private final Channels channels;
  private final Map<ReplicaId, CallBack> callBacks = new HashMap<>();

  Callers(Addresses addresses, Dialler dialler, Channels channels) {
    this.addresses = addresses;
    this.dialler = dialler;
    this.channels = channels;
  }

  /** What a caller says of itself. */
  static Greeting.Sender describe(long process, Addresses addresses, ReplicaId from, ReplicaId to) {
    var others = thirds(addresses, from, to).limit(OTHERS_SENT).toList();
    return new Greeting.Sender(process, addresses.text(from), others);
  }

  private static Stream<Long> thirds(Addresses addresses, ReplicaId one, ReplicaId other) {
    return addresses.ids().stream()
        .filter(id -> !id.equals(one) && !id.equals(other) && !addresses.text(id).isEmpty())
        .map(id -> Sha256.of((id + " " + addresses.text(id)).getBytes(UTF_8)).getLong());
  }

  /** If not, its listed address is called, so that a true replica passes when it dials again. */
  boolean admits(Greeting greeting, String host) {
    var id = greeting.from();
    var caller = greeting.sender();
    if (!channels.cluster.isEmpty() || caller.equals(Greeting.Sender.UNKNOWN)) return true;
    boolean isListed = !caller.address().isEmpty() && caller.address().equals(addresses.text(id));
    var reached = dialler.reachedAt(id);
    if (isListed || reached.equals(Optional.of(caller.process()))) return true;
    var last = callBacks.get(id);
    if (last != null && !last.connection.isClosed()) return false;
    if (last != null && last.process == caller.process()) {
      boolean sharesAThird =
          thirds(addresses, id, greeting.to()).anyMatch(caller.others()::contains);
      if (reached.isEmpty() && sharesAThird) return true;
      channels.strangers.refused(new NetworkReport.Stranger(id + " at " + host, ""));
    }
    callBacks.put(id, new CallBack(caller.process(), dialler.callBack(id)));
    return false;
  }
}
