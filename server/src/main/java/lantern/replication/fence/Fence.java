package lantern.replication.fence;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.WireReader;
import lantern.replication.fence.FenceLinks.Call;
import lantern.replication.history.Tenure;

/**
 * Decides which {@linkplain Tenure tenures} have been replaced, tells every replica that it meets,
 * and says whether this replica's folder holds one. Such a replica is <b>fenced</b>.
 *
 * <p>An order alone replaces nothing, since it may have been a drill's. Another region must also
 * take the new home up: it finds that home working at the addresses in its own config file, or it
 * has copied that home's lanes and the old home is silent.
 *
 * <p>A tenure that no region has found cannot be dated, so nothing may end it for good. It
 * <b>stands aside</b> while the other regions' files list another: it is fenced until one dials it.
 *
 * <p>The other regions do not wait for that. Once a home has an <b>heir</b>, which is a tenure that
 * some replica has found since an order, they shun any other that calls under its ids.
 *
 * <p>A backup of a replaced home may be restored on purpose. So a copy is <b>taken back</b> if it
 * stands where the new home stood, which a replica that dials that address can tell it. It then
 * gives way to the new home or, if the home is restored as a whole, starts a tenure of its own. A
 * folder that is only suspect may be an old machine's own, so it is let in only to give way.
 */
public final class Fence implements Endpoint {
  private static final System.Logger LOG = System.getLogger(Fence.class.getName());
  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);

  /** Time for a handshake and an answer over the longest link. */
  private static final long PATIENCE_TICKS = SECONDS.toNanos(3) / TICK_NANOS;

  /** Counted in ticks, so that a pause of this process is not taken for another's silence. */
  private static final long SILENT_TICKS = SECONDS.toNanos(10) / TICK_NANOS;

  /** What this replica's lanes say. */
  public interface Logs {
    Holding own(long nowNanos);

    /** That of its copy of another home's lanes, or {@link Tenure#UNNAMED} if it has none. */
    Tenure copied(Region home);
  }

  private final Region home;
  private final Topology topology;
  private final Logs logs;
  private final Network network;
  private final FenceLinks links;

  /** When a replica of each tenure last answered or called, if that was lately. */
  private final Map<Long, Long> heardAtTick = new HashMap<>();

  private final Map<Region, Tenure> copied = new HashMap<>();

  /** For each other home, the ordered tenure that works at its listed addresses just now. */
  private final Map<Region, Long> successors = new HashMap<>();

  /** Until then it does not stand aside, since another region lists it, or may yet dial it. */
  private long listedUntilTick = PATIENCE_TICKS;

  private long takenBackTenure;
  private long givingWayTenure;
  private long tickAtNanos;
  private long ticks;
  private boolean hasAnswer;
  private boolean hasNews;

  private volatile Holding own = Holding.EMPTY;
  private volatile FenceMemory memory = FenceMemory.NONE;
  private volatile FenceMemory kept = FenceMemory.NONE;

  /** The tenures that name an heir as their predecessor, while all of theirs are silent. */
  private volatile Set<Long> claimants = Set.of();

  private volatile boolean isFenced;
  private volatile long shownTenure;

  public Fence(
      ReplicaId self,
      Topology topology,
      Logs logs,
      Network network,
      RandomGenerator random,
      long nowNanos) {
    this.home = topology.regionOf(self);
    this.topology = topology;
    this.logs = logs;
    this.network = network;
    this.links = new FenceLinks(self, topology, network, random, this::inPlaceOf, nowNanos);
    this.tickAtNanos = nowNanos;
  }

  /**
   * Takes what an earlier process kept. Call it before the first turn. A copied folder may be from
   * a drill in which a home was replaced, so the only end that it recalls is its own. A folder
   * stays suspect until its home forms or recovers, but it forgets only once: whatever it has
   * written since, it has learnt in this cluster. One that is no copy, and has no home lane, has
   * only lost its logs.
   *
   * @param isCopy the folder was opened empty, copied or marked, which a full disk may have failed
   *     to record
   */
  public void recall(FenceMemory stored, boolean isCopy, long nowNanos) {
    own = logs.own(nowNanos);
    kept = stored;
    var found = isCopy ? stored.ofACopy() : stored;
    boolean isNewlySuspect = own.isSuspect() && !found.footing().isSuspect();
    boolean mayBeADrills = isNewlySuspect && (found.footing().isCopy() || own.tenure().id() != 0);
    memory = mayBeADrills ? found.tellingOnlyOf(own.tenure().id()) : found;
    judgeOwn(nowNanos);
  }

  /** What the next process should be given. Safe on any thread. */
  public FenceMemory toKeep() {
    return memory;
  }

  /** Takes word that this is on disk. Safe on any thread. */
  public void noteKept(FenceMemory stored) {
    kept = stored;
  }

  /** Whether this replica must not lead, vote, serve, or talk to any peer. Safe on any thread. */
  public boolean isFenced() {
    return isFenced;
  }

  /**
   * Whether it is fenced, or a lane of that tenure was let in only to give way to a neighbour's.
   */
  public boolean barsLeading(long tenure) {
    return isFenced || (givingWayTenure != 0 && givingWayTenure == tenure);
  }

  private boolean isTakenBack() {
    return takenBackTenure != 0 && takenBackTenure == own.tenure().id();
  }

  /** Safe on any thread. */
  public boolean isReplaced(long tenure) {
    return memory.isReplaced(tenure);
  }

  /**
   * Whether a peer of that tenure is refused all links but the fence's, and is passed no publish.
   * Safe on any thread.
   */
  public boolean shuns(ReplicaId peer, long tenure) {
    if (hasEnded(tenure)) return true;
    if (tenure == 0 || !isAbroad(peer)) return false;
    var known = memory;
    return known.hasHeir(topology.regionOf(peer))
        && !known.isHeir(tenure)
        && !claimants.contains(tenure);
  }

  /** A new home does not wait for another region to take it up. */
  private boolean hasEnded(long tenure) {
    return isReplaced(tenure) || own.tenure().predecessors().contains(tenure);
  }

  /** By which its peers decide whether to talk to it, or 0. Safe on any thread. */
  public long shownTenure() {
    return shownTenure;
  }

  /** Since it started, another region has answered, or none has in time. */
  public boolean hasAsked() {
    return hasAnswer || ticks > PATIENCE_TICKS || links.hasNobodyToAsk();
  }

  /** The tenures that the other regions take for this home just now. */
  public List<Long> takenForThisHome(long nowNanos) {
    return links.answering(nowNanos).stream()
        .filter(call -> call.dialled != null && !call.dialled.equals(home))
        .map(call -> requireNonNull(call.heard).yours())
        .filter(tenure -> tenure != 0)
        .distinct()
        .toList();
  }

  /** What is wrong and what to do, if {@link #barsLeading} holds. */
  public Optional<String> trouble() {
    if (!isFenced && givingWayTenure == 0) return Optional.empty();
    if (!isFenced) {
      return Optional.of(
          "its folder has gone back to before %s was replaced, so it waits for a leader of the new home. If that lasts, start it on an empty folder. If it is a backup that you restore, mark it"
              .formatted(home));
    }
    if (standsAside()) {
      return Optional.of(
          "it is fenced: another region's config file lists other machines as %s, and they were formed with `lantern form --accept-loss`. If you gave this replica up, stop it, and keep the folder if you want its events. If it is the right one, give every region the file that lists it, and it goes on"
              .formatted(home));
    }
    return Optional.of(
        "it is fenced: %s was formed again with `lantern form --accept-loss`, and this folder holds the home that was replaced. Stop this replica, and keep the folder if you want its events. To use the machine again, start it on an empty folder, with today's config file. If it is a backup that you restore, mark it, start it at an address of the new home, and give all the home's replicas their old ids in every file"
            .formatted(home));
  }

  /** The machines of replaced homes that this replica knows of. */
  public List<OldMachine> oldMachines(long nowNanos) {
    var all = new ArrayList<OldMachine>();
    var answering = links.answering(nowNanos);
    for (var end : memory.replaced()) {
      if (!topology.has(end.home())) continue;
      for (var id : end.machines()) {
        var state = end.fenced().contains(id) ? OldMachine.State.FENCED : OldMachine.State.SILENT;
        for (var call : answering) {
          var heard = requireNonNull(call.heard);
          if (!call.link.peer().equals(id) || heard.tenure() != end.tenure()) continue;
          if (heard.isFenced()) state = OldMachine.State.FENCED;
          else if (!heard.isExempt()) state = OldMachine.State.RUNNING;
        }
        all.add(new OldMachine(end.home(), end.tenure(), id, state));
      }
    }
    for (var call : answering) {
      var heard = requireNonNull(call.heard);
      if (!heard.standsAside() || !topology.has(heard.home())) continue;
      var id = call.link.peer();
      var machine = new OldMachine(heard.home(), heard.tenure(), id, OldMachine.State.FENCED);
      if (!all.contains(machine)) all.add(machine);
    }
    return all;
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    var message = FenceMessage.decode(in);
    if (!(links.hear(link, message).orElse(null) instanceof Call call)) return;
    hasNews = true;
    var peer = link.peer();
    if (isListed(call) && topology.regionOf(peer).equals(message.home())) {
      replace(message.replaced());
      memory = memory.withHeirs(message.heirs(), own.tenure().id());
      if (call.dialled != null && !call.dialled.equals(home)) {
        hasAnswer = true;
        find(message, call);
      }
    }
    if (!message.isExempt() && memory.endOf(message.tenure()).orElse(null) instanceof Sighting end)
      replace(List.of(end.with(peer, message.isFenced() && !message.mayBeTakenBack())));
    judgeOwn(nowNanos);
  }

  /** It sets no time of its own: the turns that consensus takes are frequent enough. */
  @Override
  public long turn(long nowNanos) {
    if (nowNanos - tickAtNanos >= 0) tick(nowNanos);
    if (hasNews || links.owesAGreeting()) links.speak(this::messageFor, nowNanos);
    hasNews = false;
    return Long.MAX_VALUE;
  }

  private void tick(long nowNanos) {
    tickAtNanos = nowNanos + TICK_NANOS;
    hasNews = true;
    own = logs.own(nowNanos);
    if (own.works() && !isReplaced(own.tenure().id()))
      memory = memory.finding(own.asSighting(home), links.addressesIn(home));
    var answering = links.answering(nowNanos);
    ticks++;
    answering.forEach(call -> heardAtTick.put(requireNonNull(call.heard).tenure(), ticks));
    heardAtTick.values().removeIf(tick -> ticks - tick > SILENT_TICKS);
    for (var other : topology.regions()) if (!other.equals(home)) reviewCopy(other);
    var wanted = answering.stream().filter(this::isWorthAProbe).map(it -> it.link.peer()).toList();
    links.probeOneOf(wanted, nowNanos);
    noteSuccessors(answering);
    noteClaimants(answering);
    links.tick(it -> it.holding().works() && !isReplaced(it.tenure()), nowNanos);
    judgeOwn(nowNanos);
  }

  /** Takes the answer of a replica that was dialled at the address which the config file gives. */
  private void find(FenceMessage answer, Call call) {
    if (!speaksForItsHome(answer)) return;
    var tenure = answer.holding().tenure();
    if (!memory.hasFound(tenure.id())) {
      if (call.isOvertaken) {
        call.link.close();
        return;
      }
      links.noteFoundBy(call, answer.home());
      if (tenure.isOrdered()) replace(memory.foundOf(answer.home()));
    }
    replacePredecessorsOf(tenure, answer.home());
    memory = memory.finding(answer.holding().asSighting(answer.home()), call.addresses);
    noteHeir(answer);
  }

  /** A home that has had an order may since have been restored, or formed with none. */
  private void noteHeir(FenceMessage answer) {
    if (memory.isHeir(answer.tenure())) return;
    if (answer.holding().tenure().isOrdered() || memory.hasHeir(answer.home()))
      memory =
          memory.withHeirs(List.of(answer.holding().asSighting(answer.home())), own.tenure().id());
  }

  /** A region that cannot dial a newer home must be able to copy it. */
  private void noteClaimants(List<Call> answering) {
    var shown = answering.stream().map(call -> requireNonNull(call.heard).holding().tenure());
    claimants =
        Stream.concat(shown, copied.values().stream())
            .filter(it -> it.predecessors().stream().anyMatch(memory::isHeir))
            .filter(this::arePredecessorsSilent)
            .map(Tenure::id)
            .collect(toUnmodifiableSet());
  }

  private void noteSuccessors(List<Call> answering) {
    successors.clear();
    for (var call : answering) {
      var heard = requireNonNull(call.heard);
      if (!heard.home().equals(call.dialled) || !isAbroad(call.link.peer())) continue;
      if (!speaksForItsHome(heard) || !call.addresses.equals(links.addressesIn(heard.home())))
        continue;
      noteHeir(heard);
      if (heard.holding().tenure().isOrdered()) successors.put(heard.home(), heard.tenure());
    }
  }

  /**
   * A silent one is named only to a caller that works. Any other may be that very home, while it is
   * being restored or formed again at its addresses.
   */
  private long successorFor(Call call, Region theirs) {
    var caller = call.heard == null ? Holding.EMPTY : call.heard.holding();
    if (mayBeTheFirstReplacement(caller, theirs)) return 0;
    if (successors.get(theirs) instanceof Long working) return working;
    if (!caller.works() || !memory.hasHeir(theirs) || !topology.has(theirs)) return 0;
    var listed = links.addressesIn(theirs).values();
    // Its file is stale if it still lists a replaced home. Otherwise it may rely on hearsay.
    if (!(memory.present(theirs).orElse(null) instanceof Sighting silent))
      return memory.replaced().stream().anyMatch(it -> stoodAtAny(it, listed))
          ? 0
          : memory.heirOf(theirs).map(Sighting::tenure).orElse(0L);
    return memory.isHeir(silent.tenure()) && stoodAtAny(silent, listed) ? silent.tenure() : 0;
  }

  /** An heir that replaced nothing is no sign that a later order was given up. */
  private boolean mayBeTheFirstReplacement(Holding caller, Region theirs) {
    return caller.tenure().isOrdered()
        && memory.replaced().stream().noneMatch(it -> it.home().equals(theirs))
        && memory
            .heirOf(theirs)
            .filter(it -> it.epoch().second() < caller.epoch().second())
            .isPresent();
  }

  private boolean stoodAtAny(Sighting home, Collection<String> addresses) {
    return addresses.stream().anyMatch(it -> memory.stoodAt(home.tenure(), it));
  }

  private boolean isListed(Call call) {
    return topology.has(call.link.peer()) && call.link.pipe().isProven();
  }

  /** Whether it is a listed replica of another region. */
  private boolean isAbroad(ReplicaId peer) {
    return topology.has(peer) && !topology.regionOf(peer).equals(home);
  }

  /** One machine that was formed alone, by mistake, does not. */
  private boolean speaksForItsHome(FenceMessage message) {
    var listed = topology.replicas(message.home());
    return message.holding().works()
        && !isReplaced(message.tenure())
        && 2 * message.holding().voters().stream().filter(listed::contains).count() > listed.size();
  }

  /** The new home may feed a region that has missed the config file, or that cannot dial it. */
  private void reviewCopy(Region other) {
    var tenure = logs.copied(other);
    copied.put(other, tenure);
    if (arePredecessorsSilent(tenure) && !isReplaced(tenure.id()))
      replacePredecessorsOf(tenure, other);
  }

  private boolean arePredecessorsSilent(Tenure tenure) {
    return tenure.predecessors().stream()
        .allMatch(id -> ticks - heardAtTick.getOrDefault(id, 0L) > SILENT_TICKS);
  }

  private void replacePredecessorsOf(Tenure tenure, Region itsHome) {
    for (long id : tenure.predecessors()) {
      var seen = memory.foundOf(itsHome).stream().filter(it -> it.tenure() == id).findAny();
      replace(List.of(seen.orElse(Sighting.byHearsay(itsHome, id))));
    }
  }

  private void replace(List<Sighting> ended) {
    for (var end : ended) {
      if (isReplaced(end.tenure())) continue;
      LOG.log(
          System.Logger.Level.INFO,
          "{0} has been formed again, so its old machines are fenced",
          end.home());
    }
    memory = memory.replacing(ended, own.tenure().id());
  }

  /** A link that works is kept, so this replica might never dial the one that has news for it. */
  private boolean isWorthAProbe(Call call) {
    var heard = requireNonNull(call.heard);
    var peer = call.link.peer();
    if (call.dialled != null || !topology.has(peer)) return false;
    if (!topology.regionOf(peer).equals(heard.home())) return false;
    if (isReplaced(heard.tenure()))
      return !heard.isExempt() && heard.mayBeTakenBack() && inPlaceOf(peer) != 0;
    if (heard.home().equals(home)) return false;
    return heard.standsAside() || (speaksForItsHome(heard) && !memory.hasFound(heard.tenure()));
  }

  /** It goes by address, so an old machine that is listed again stands in nobody's place. */
  private long inPlaceOf(ReplicaId id) {
    return memory
        .present(topology.regionOf(id))
        .filter(it -> memory.stoodAt(it.tenure(), network.addressOf(id)))
        .map(Sighting::tenure)
        .orElse(0L);
  }

  /**
   * A region that dials this replica lists it, whatever it has found so far. An heir never stands
   * aside, since an order can replace it.
   */
  private void reviewFooting(long tenure, long nowNanos) {
    var abroad =
        links.answering(nowNanos).stream()
            .filter(it -> isListed(it) && isAbroad(it.link.peer()))
            .toList();
    var heard = abroad.stream().map(call -> requireNonNull(call.heard)).toList();
    boolean isTaken = heard.stream().anyMatch(it -> it.yours() == tenure);
    if (isTaken
        || memory.isHeir(tenure)
        || abroad.stream().anyMatch(call -> call.dialled == null)) {
      listedUntilTick = ticks + SILENT_TICKS;
      boolean isCopy = memory.footing().isCopy() && !(isTaken && own.works());
      memory = memory.with(memory.footing().withAside(0).withCopy(isCopy));
    } else if (heard.stream().noneMatch(this::namesASuccessor)) {
      // A region that names one also dials this replica back, and may find it listed after all.
      listedUntilTick = Math.max(listedUntilTick, ticks + PATIENCE_TICKS);
    } else if (ticks >= listedUntilTick) {
      memory = memory.with(memory.footing().withAside(tenure));
    }
  }

  private boolean namesASuccessor(FenceMessage message) {
    return message.successor() != 0 && !hasEnded(message.successor());
  }

  private boolean standsAside() {
    long tenure = own.tenure().id();
    return tenure != 0 && memory.footing().asideTenure() == tenure && !isReplaced(tenure);
  }

  private void judgeOwn(long nowNanos) {
    long tenure = own.tenure().id();
    memory = memory.with(memory.footing().withSuspect(own.isSuspect()));
    boolean isReplaced = isReplaced(tenure);
    if (!isReplaced && tenure != 0) reviewFooting(tenure, nowNanos);
    else listedUntilTick = ticks + PATIENCE_TICKS;
    if (isReplaced && mayBeTakenBack(nowNanos) && standsInAnothersPlace(nowNanos)) {
      takenBackTenure = tenure;
      givingWayTenure = memory.footing().isCopy() ? 0 : tenure;
    }
    boolean wasFenced = isFenced;
    isFenced = (isReplaced && tenure != takenBackTenure) || standsAside();
    shownTenure = tenure == takenBackTenure ? 0 : tenure;
    if (isFenced && !wasFenced) LOG.log(System.Logger.Level.WARNING, trouble().orElseThrow());
    if (wasFenced && !isFenced)
      LOG.log(
          System.Logger.Level.INFO, "the other regions take it for this home, so it is not fenced");
  }

  /** One disk of the new home may have gone back, unmarked, to before the order. */
  private boolean mayBeTakenBack(long nowNanos) {
    return memory.footing().isCopy()
        || (own.isSuspect() && hearsANeighbourOfALaterTenure(nowNanos));
  }

  private boolean hearsANeighbourOfALaterTenure(long nowNanos) {
    return links.answering(nowNanos).stream()
        .map(call -> requireNonNull(call.heard))
        .anyMatch(it -> it.home().equals(home) && it.tenure() != 0 && !isReplaced(it.tenure()));
  }

  /** A caller may have yet to hear that the tenure which it found here has ended too. */
  private boolean standsInAnothersPlace(long nowNanos) {
    return links.answering(nowNanos).stream()
        .filter(this::isListed)
        .map(call -> requireNonNull(call.heard).inYourPlace())
        .anyMatch(tenure -> tenure != 0 && !isReplaced(tenure));
  }

  private FenceMessage messageFor(Call call) {
    var theirs = call.dialled != null ? call.dialled : requireNonNull(call.heard).home();
    long yours =
        memory
            .present(theirs)
            .map(Sighting::tenure)
            .orElseGet(() -> copied.getOrDefault(theirs, Tenure.UNNAMED).id());
    return new FenceMessage(
        home,
        own,
        isFenced && kept.isReplaced(own.tenure().id()),
        isTakenBack(),
        standsAside(),
        memory.footing().isCopy(),
        yours,
        successorFor(call, theirs),
        call.inItsPlace,
        memory.replaced(),
        memory.heirs());
  }
}
