package lantern.replication.fence;

import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lantern.base.cluster.FolderLife;
import lantern.base.cluster.FolderLife.Claim;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Network;
import lantern.replication.fence.FenceLinks.Call;

/** Tells from its peers' words whether this machine is the one that they take for its home's. */
final class ClaimCheck {
  private final ReplicaId self;
  private final Region home;
  private final Topology topology;
  private final Network network;

  ClaimCheck(ReplicaId self, Topology topology, Network network) {
    this.self = self;
    this.home = topology.regionOf(self);
    this.topology = topology;
    this.network = network;
  }

  /**
   * Any region that confirms it outweighs the others, whose files may be stale.
   *
   * @param calls those on which a listed replica is being heard
   * @param isForming the order that began this life may still be under way
   */
  Claim judge(FolderLife life, Holding own, boolean isForming, List<Call> calls) {
    var confirming = calls.stream().filter(it -> confirms(it, life)).map(Call::word).toList();
    if (confirming.stream().anyMatch(it -> !it.home().equals(home))) return Claim.CONFIRMED;
    var answers = calls.stream().filter(it -> it.dialled != null).map(Call::word).toList();
    var abroad = answers.stream().filter(it -> it.hasBegun() && !it.home().equals(home)).toList();
    var neighbours = answers.stream().filter(it -> it.home().equals(home));
    var ours = Stream.concat(Stream.of(own), neighbours.map(FenceMessage::holding)).toList();
    boolean mayStop = !own.isEmpty() && !isForming;
    if (mayStop && abroad.stream().anyMatch(it -> hasATwin(it, life, ours))) return Claim.DISOWNED;
    if (!confirming.isEmpty()) return Claim.CONFIRMED;
    if (life.isConfirmed() || life.number() == Lives.FIRST || own.tenure().life() != life.number())
      return life.claim();
    Predicate<FenceMessage> disowns =
        it ->
            it.on(home).filed() == life.number()
                ? !listsThisMachine(it)
                : mayStop && staysWithAnother(it, life);
    return abroad.stream().anyMatch(disowns) ? Claim.DISOWNED : life.claim();
  }

  /** A caller has shown where it lists this replica by dialling. */
  private boolean confirms(Call call, FolderLife life) {
    var word = call.word();
    if (!call.link.pipe().isProven()) return false;
    if (!word.hasBegun() || topology.life(home) != life.number()) return false;
    if (word.home().equals(home)) return word.isConfirmed() && word.life() == life.number();
    return word.on(home).filed() == life.number()
        && (call.dialled == null || listsThisMachine(word));
  }

  /**
   * Other machines have this number there, and another history. A home that moves keeps its own.
   */
  private boolean hasATwin(FenceMessage answer, FolderLife life, List<Holding> ours) {
    if (answer.on(home).filed() != life.number() || !listsOnlyOthers(answer)) return false;
    if (answer.hearsTheHome())
      return ours.stream().noneMatch(it -> it.epoch().equals(answer.yourEpoch()));
    return answer.yours() != 0 && ours.stream().noneMatch(it -> it.tenure().id() == answer.yours());
  }

  /** It knows nothing of this life, and the home that it lists works or is a replacement itself. */
  private boolean staysWithAnother(FenceMessage answer, FolderLife life) {
    var theirs = answer.on(home);
    return theirs.known() < life.number()
        && (answer.hearsTheHome() || (theirs.filed() > Lives.FIRST && listsOnlyOthers(answer)));
  }

  boolean listsOnlyOthers(FenceMessage answer) {
    return !listsThisMachine(answer)
        && !answer.homeAddresses().isEmpty()
        && Collections.disjoint(answer.homeAddresses(), addressesIn(home));
  }

  List<String> addressesIn(Region region) {
    return topology.replicas(region).stream()
        .flatMap(it -> network.addressesOf(it).stream())
        .toList();
  }

  private boolean listsThisMachine(FenceMessage answer) {
    return !Collections.disjoint(answer.yourAddresses(), network.addressesOf(self));
  }
}
