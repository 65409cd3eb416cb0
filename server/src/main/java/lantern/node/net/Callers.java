package lantern.node.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.topic.Sha256;

/**
 * Tells this cluster's replicas from their namesakes in another, where neither cluster has a name.
 * A caller must be the process at the address that the config file lists for its id. Either its own
 * file gives it that address too, or it has answered a call there. If nobody answers there, it may
 * have moved, and passes if the two files agree on where the other replicas are. A consumer of
 * slices has no address to be called at, so only that agreement speaks for it.
 */
final class Callers {
  /** As many as fit a greeting beside the longest names. */
  private static final int OTHERS_SENT = 150;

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
    return new Greeting.Sender(process, addresses.text(from), addresses.text(to), others);
  }

  /**
   * Files may differ by whole regions, but both have that of the replica that is called. So it
   * comes first, with up to half of what is sent, and then each region in turn.
   */
  private static Stream<Integer> thirds(Addresses addresses, ReplicaId from, ReplicaId to) {
    var own = addresses.regionOf(to);
    var counts = new HashMap<Region, Integer>(Map.of(own, -OTHERS_SENT / 2));
    var turns = new LinkedHashMap<ReplicaId, Integer>();
    for (var id : addresses.ids()) {
      if (id.equals(from) || id.equals(to) || addresses.text(id).isEmpty()) continue;
      turns.put(id, counts.merge(addresses.regionOf(id), 1, Integer::sum));
    }
    return turns.keySet().stream()
        .sorted(Comparator.comparing(turns::get))
        .map(id -> Sha256.of((id + " " + addresses.text(id)).getBytes(UTF_8)).getInt());
  }

  /** If not, its listed address is called, so that a true replica passes when it dials again. */
  boolean admits(Greeting greeting, String host) {
    var id = greeting.from();
    var caller = greeting.sender();
    if (!isJudged(greeting)) return true;
    boolean isListed = !caller.address().isEmpty() && caller.address().equals(addresses.text(id));
    var reached = dialler.reachedAt(id);
    if (isListed || reached.equals(Optional.of(caller.process()))) return true;
    var last = callBacks.get(id);
    if (last != null && !last.connection.isClosed()) return false;
    if (last != null && last.process == caller.process()) {
      if (reached.isEmpty() && agreeingThirds(greeting) > 0 && agreesOnHalf(greeting)) return true;
      refuse(greeting, host);
    }
    callBacks.put(id, new CallBack(caller.process(), dialler.callBack(id)));
    return false;
  }

  /** False until this replica has looked up what it would judge the consumer by. Any thread. */
  boolean canJudgeConsumer(Greeting greeting) {
    return !isJudged(greeting) || addresses.hasTriedAll();
  }

  /** Any thread. */
  boolean admitsConsumer(Greeting greeting, String host) {
    var consumer = greeting.sender();
    // Behind NAT or a proxy it knows every replica by another address, so none tells anything.
    if (!isJudged(greeting) || !consumer.called().equals(addresses.text(greeting.to())))
      return true;
    boolean isAlone = addresses.ids().size() == 1;
    if (isAlone ? consumer.others().isEmpty() : agreesOnHalf(greeting)) return true;
    refuse(greeting, host);
    return false;
  }

  private boolean isJudged(Greeting greeting) {
    return channels.cluster.isEmpty() && !greeting.sender().equals(Greeting.Sender.UNKNOWN);
  }

  /** Of the shorter list, since one file may be from before the cluster grew or shrank. */
  private boolean agreesOnHalf(Greeting greeting) {
    long known = thirds(addresses, greeting.from(), greeting.to()).count();
    return 2 * agreeingThirds(greeting) >= Math.min(known, greeting.sender().others().size());
  }

  private long agreeingThirds(Greeting greeting) {
    return thirds(addresses, greeting.from(), greeting.to())
        .filter(greeting.sender().others()::contains)
        .count();
  }

  /** The addresses that it went by may be out of date. */
  private void refuse(Greeting greeting, String host) {
    channels.strangers.refused(new NetworkReport.Stranger(greeting.from() + " at " + host, ""));
    addresses.lookUpAll();
  }
}
