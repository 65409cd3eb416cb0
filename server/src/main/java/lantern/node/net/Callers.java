package lantern.node.net;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.ReplicaId;

/**
 * Tells this cluster's replicas from their namesakes in another, where neither cluster has a name.
 * A caller must be the process at the address that the config file lists for its id. Either its own
 * file gives it that address too, or it has answered a call there.
 */
final class Callers {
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

  /** If not, its listed address is called, so that a true replica passes when it dials again. */
  boolean admits(Greeting greeting, String host) {
    var id = greeting.from();
    var caller = greeting.sender();
    if (!channels.cluster.isEmpty() || caller.equals(Greeting.Sender.UNKNOWN)) return true;
    boolean isListed = !caller.address().isEmpty() && caller.address().equals(addresses.text(id));
    if (isListed || dialler.hasReached(id, caller.process())) return true;
    var last = callBacks.get(id);
    if (last != null && !last.connection.isClosed()) return false;
    if (last != null && last.process == caller.process()) {
      channels.strangers.refused(new NetworkReport.Stranger(id + " at " + host, ""));
    }
    callBacks.put(id, new CallBack(caller.process(), dialler.callBack(id)));
    return false;
  }
}
