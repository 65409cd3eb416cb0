package lantern.replication.fence;

import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import lantern.base.cluster.FolderLife;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.WireReader;
import lantern.replication.fence.FenceLinks.Call;
import lantern.replication.history.ShownLife;
import lantern.replication.history.Tenure;

/**
 * Holds this replica's folder, and its peers, against the {@link Lives} that operators have stated.
 * A folder below its home's {@linkplain KnownLives known} life is <b>fenced</b>, and records that.
 *
 * <p>A raised life begins once it is <b>confirmed</b>: another region's config file has the same
 * number for the same machines. So a drill, or a replacement that was given up, never forms.
 *
 * <p>It tells any caller what it knows, and believes no caller alone about a life.
 */
public final class Fence implements Endpoint {
  private static final System.Logger LOG = System.getLogger(Fence.class.getName());
  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);

  /** Time for a handshake and an answer over the longest link. */
  private static final long PATIENCE_TICKS = SECONDS.toNanos(3) / TICK_NANOS;

  /** As long as 0.8.0 listened for a home before it believed a log that had replaced it. */
  private static final long LISTEN_TICKS = SECONDS.toNanos(10) / TICK_NANOS;

  /** What this replica's lanes say. */
  public interface Logs {
    Holding own(long nowNanos);

    /** That of its copy of another home's lanes, or {@link Tenure#UNNAMED} if it has none. */
    Tenure copied(Region home);
  }

  private record Site(Region home, int life) {}

  private final Region home;
  private final Topology topology;
  private final Logs logs;
  private final FolderLife.Store folder;
  private final Network network;
  private final FenceLinks links;
  private final KnownLives known;
  private final ClaimCheck claims;

  /** Where this replica's file listed each raised life when it first heard that confirmed. */
  private final Map<Site, List<String>> sites = new LinkedHashMap<>();

  private final Set<Long> drills = new HashSet<>();

  private long tickAtNanos;
  private long ticks;
  private long formsUntilTick;
  private long waivedUntilNanos;
  private int usedLife = Lives.FIRST;
  private boolean hasAnswer;
  private boolean hasNews;

  /** What the folder holds, or is about to. */
  private volatile FolderLife life;

  private FolderLife asked;
  private volatile Holding own = Holding.EMPTY;
  private volatile FormerFence former = FormerFence.NONE;
  private volatile boolean isFenced;

  public Fence(
      ReplicaId self,
      Topology topology,
      Logs logs,
      FolderLife.Store folder,
      Network network,
      RandomGenerator random,
      long nowNanos) {
    this.home = topology.regionOf(self);
    this.topology = topology;
    this.logs = logs;
    this.folder = folder;
    this.network = network;
    this.links = new FenceLinks(self, topology, network, random, nowNanos);
    this.claims = new ClaimCheck(self, topology, network);
    this.life = this.asked = folder.kept();
    this.known = new KnownLives(self, topology, folder, network.addressesOf(self).hashCode());
    this.tickAtNanos = nowNanos;
    this.waivedUntilNanos = nowNanos;
  }

  /** Call it once the lanes are open, and before any peer is let in. */
  public void start(long nowNanos) {
    readLogs(nowNanos);
    judgeOwn();
  }

  /**
   * Takes what release 0.8.0 left in the folder. Call it before the first turn.
   *
   * @param mayBeADrills the folder has been copied since, so only its own end is believed
   */
  public void recall(FormerFence stored, long asideTenure, boolean mayBeADrills) {
    long tenure = own.tenure().id();
    if (!own.isEmpty() && (stored.hasEnded(tenure) || asideTenure == tenure)) endFirstLife();
    if (!mayBeADrills && (own.isEmpty() || !own.isSuspect())) former = stored;
    judgeOwn();
  }

  /** What the next process should {@link #recall}. Safe on any thread. */
  public FormerFence former() {
    return former;
  }

  /** Whether this replica must not lead, vote, serve, or talk to any peer. Safe on any thread. */
  public boolean isFenced() {
    return isFenced;
  }

  /** Whether it is fenced, with entries that no config file may delete. Safe on any thread. */
  public boolean keepsAnOldHome() {
    return isFenced && !own.isEmpty();
  }

  /** Safe on any thread. */
  public ShownLife shown() {
    var now = life;
    return new ShownLife(now.number(), now.isConfirmed(), own.tenure().id());
  }

  /** See {@link KnownLives}. Safe on any thread. */
  public int known(Region region) {
    return known.of(region);
  }

  /**
   * Whether that peer is refused all links but the fence's, and is passed no publish. Safe on any
   * thread.
   */
  public boolean refuses(ReplicaId peer, ShownLife theirs) {
    boolean isFirst = theirs.number() == Lives.FIRST;
    if (isFirst && isEndedTenure(theirs.tenure())) return true;
    if (!(topology.findRegionOf(peer).orElse(null) instanceof Region region)) return false;
    if (region.equals(home)) return theirs.number() != life.number();
    return !theirs.isConfirmed()
        || theirs.number() != known.admitted(region)
        || (isFirst && former.wasGivenUp(region, theirs.tenure()));
  }

  /** Whether 0.8.0 replaced that tenure of this home, and no later life has begun since. */
  public boolean hasEnded(long tenure) {
    return life.number() == Lives.FIRST && isEndedTenure(tenure);
  }

  private boolean isEndedTenure(long tenure) {
    return former.hasEnded(tenure) || own.tenure().predecessors().contains(tenure);
  }

  /** Since it started, another region has answered, or none has in time. */
  public boolean hasAsked() {
    return hasAnswer || ticks > PATIENCE_TICKS || links.hasNobodyToAsk();
  }

  /** Whether the home may form or recover in this folder's life. */
  public boolean mayBegin() {
    return hasBegun() || topology.regions().size() == 1 || waivedUntilNanos - tickAtNanos > 0;
  }

  private boolean hasBegun() {
    return life.isConfirmed() || own.tenure().life() == life.number();
  }

  public void waiveConfirmation(long untilNanos) {
    waivedUntilNanos = untilNanos;
  }

  /** The latest life of this home that another region has seen at work, or else the first. */
  public int usedLife() {
    return usedLife;
  }

  /** Why a running replica must not take that config file. */
  public Optional<String> objectionTo(Topology next, long nowNanos) {
    var stated = Stream.of(topology, next).flatMap(it -> it.lives().raised().keySet().stream());
    for (var region : stated.sorted(comparing(Region::name)).toList()) {
      int from = topology.life(region);
      int to = next.life(region);
      int least = region.equals(home) && !own.isEmpty() ? life.number() : known.of(region);
      if (to < from && to < least) {
        return Optional.of(
            "it lowers the life of %s, so it may list machines that were replaced; it needs `%s`. If a folder was marked under that number by mistake, mark it again and restart"
                .formatted(region, next.lives().with(region, least).line()));
      }
      if (to > from && !next.has(region) && !topology.has(region))
        return Optional.of("it raises the life of %s, which it does not list".formatted(region));
      if (to > from && to > known.of(region) && worksBelow(region, to, nowNanos)) {
        return Optional.of(
            "it raises the life of %s, which still works, and would fence it. If that is a mistake, put the number back before any replica restarts. To replace that home, first stop its replicas"
                .formatted(region));
      }
    }
    return Optional.empty();
  }

  private boolean worksBelow(Region region, int number, long nowNanos) {
    if (region.equals(home)) return own.works() && life.number() < number;
    return answersFrom(region, nowNanos)
        .anyMatch(it -> it.holding().works() && it.lifeOrFirst() < number);
  }

  /** What is wrong and what to do, if it is fenced or may not begin. */
  public Optional<String> trouble() {
    if (life.isFenced())
      return Optional.of(FenceAdvice.ended(home, life, topology.lives(), own.isEmpty()));
    if (life.isDisowned()) return Optional.of(FenceAdvice.disowned(home, life));
    if (isFenced)
      return Optional.of(FenceAdvice.atOdds(home, life, own.tenure().life(), topology.lives()));
    return mayBegin()
        ? Optional.empty()
        : Optional.of(FenceAdvice.unconfirmed(home, topology.lives()));
  }

  public List<HomeLife> lives() {
    return known.raised();
  }

  /** The machines of replaced homes that are in touch with this replica. */
  public List<OldMachine> oldMachines(long nowNanos) {
    return links.answering(nowNanos).stream()
        .filter(call -> isOld(call.word()))
        .map(call -> OldMachine.of(call.link.peer(), call.word()))
        .distinct()
        .toList();
  }

  private boolean isOld(FenceMessage peer) {
    return topology.has(peer.home())
        && (peer.isFenced()
            || peer.lifeOrFirst() < known.of(peer.home())
            || (peer.lifeOrFirst() == Lives.FIRST && former.hasEnded(peer.tenure())));
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    var message = FenceMessage.decode(in);
    if (!(links.hear(link, message).orElse(null) instanceof Call call)) return;
    hasNews = true;
    if (isListed(call)) hear(call);
    judgeClaim(nowNanos);
  }

  private boolean isListed(Call call) {
    var peer = call.link.peer();
    return topology.has(peer) && topology.regionOf(peer).equals(call.word().home());
  }

  private List<Call> listedCalls(long nowNanos) {
    return links.answering(nowNanos).stream().filter(this::isListed).toList();
  }

  private void judgeClaim(long nowNanos) {
    life = life.with(claims.judge(life, own, ticks < formsUntilTick, listedCalls(nowNanos)));
    judgeOwn();
  }

  private void hear(Call call) {
    var word = call.word();
    if (call.dialled != null) learnFrom(word);
    if (!call.link.pipe().isProven()) return;
    word.lives().forEach(theirs -> known.secondLog(theirs.home(), theirs.known()));
    if (word.home().equals(home)) known.noteSeen(call.link.peer(), word.lives());
  }

  /** Takes the answer of a replica that was dialled at the address which the config file gives. */
  private void learnFrom(FenceMessage answer) {
    boolean isAbroad = !answer.home().equals(home);
    for (var theirs : answer.lives()) {
      known.learn(theirs.home(), theirs.known());
      // All the machines of a drill have the same file.
      if (isAbroad || !theirs.home().equals(home)) known.second(theirs.home(), theirs.filed());
    }
    former = former.plus(answer.former());
    if (!isAbroad) return;
    hasAnswer = true;
    if (answer.isConfirmed() && answer.life() > Lives.FIRST)
      sites.putIfAbsent(new Site(answer.home(), answer.life()), claims.addressesIn(answer.home()));
    if (answer.holding().works() && answer.isConfirmed())
      known.noteUsed(answer.home(), answer.life());
    if (speaksForItsHome(answer)) former = former.finding(answer.home(), answer.holding().tenure());
    var ours = answer.on(home);
    usedLife = Math.max(usedLife, ours.used());
    // A file that has both raised the number and dropped all these machines needs no second.
    if (ours.filed() > life.number() && claims.listsOnlyOthers(answer))
      known.learn(home, ours.filed());
  }

  /** One machine that was formed alone, by mistake, does not. */
  private boolean speaksForItsHome(FenceMessage answer) {
    var listed = topology.replicas(answer.home());
    return answer.holding().works()
        && 2 * answer.holding().voters().stream().filter(listed::contains).count() > listed.size();
  }

  /** It sets no time of its own: the turns that consensus takes are frequent enough. */
  @Override
  public long turn(long nowNanos) {
    if (nowNanos - tickAtNanos >= 0) tick(nowNanos);
    if (hasNews) sites.entrySet().removeIf(it -> spendIfLeft(it.getKey(), it.getValue()));
    if (hasNews || links.owesAGreeting()) links.speak(call -> messageFor(call, nowNanos), nowNanos);
    hasNews = false;
    return Long.MAX_VALUE;
  }

  /** Machines that were confirmed may have begun out of reach, so no others get their number. */
  private boolean spendIfLeft(Site site, List<String> addresses) {
    if (topology.has(site.home) && !Collections.disjoint(addresses, claims.addressesIn(site.home)))
      return topology.life(site.home) > site.life;
    known.noteUsed(site.home, site.life);
    return true;
  }

  private void tick(long nowNanos) {
    tickAtNanos = nowNanos + TICK_NANOS;
    ticks++;
    hasNews = true;
    if (own.isEmpty() || own.tenure().life() < life.number())
      formsUntilTick = ticks + PATIENCE_TICKS;
    readLogs(nowNanos);
    if (own.isEmpty() && life.number() != topology.life(home))
      life = life.taking(topology.life(home));
    links.closeMisdialled();
    // An answer that stays the same is not sent again, and this replica's file may have changed.
    listedCalls(nowNanos).forEach(this::hear);
    life = life.with(known.reviewSeen());
    judgeClaim(nowNanos);
    links.tick(this::isWorthKeeping, nowNanos);
  }

  private void readLogs(long nowNanos) {
    own = logs.own(nowNanos);
    for (var other : topology.regions()) {
      if (other.equals(home)) continue;
      var copy = logs.copied(other);
      known.noteLogged(other, copy.life());
      if (!copy.predecessors().isEmpty()) reviewOrderIn(copy, other, nowNanos);
    }
  }

  /** An order of 0.8.0 was a drill's if what it replaced still answers at the listed addresses. */
  private void reviewOrderIn(Tenure copy, Region other, long nowNanos) {
    if (answersFrom(other, nowNanos).anyMatch(it -> copy.predecessors().contains(it.tenure())))
      drills.add(copy.id());
    if (ticks > LISTEN_TICKS && !drills.contains(copy.id())) former = former.finding(other, copy);
  }

  /**
   * A replica goes on looking for a region that confirms its life, and for neighbours that have
   * seen what its folder has.
   */
  private boolean isWorthKeeping(Call call) {
    var heard = call.word();
    return heard.holding().works()
        && !isOld(heard)
        && (home.equals(call.dialled) ? !known.needsNeighbours() : life.isConfirmed());
  }

  private void endFirstLife() {
    if (life.number() == Lives.FIRST) life = life.endedBy(Lives.FIRST + 1);
  }

  private void judgeOwn() {
    if (life.isConfirmed()) known.learn(home, life.number());
    if (former.hasEnded(own.tenure().id())) endFirstLife();
    life = life.endedBy(known.of(home));
    if (!life.equals(asked)) folder.keep(asked = life);
    boolean isAtOdds = Math.max(topology.life(home), own.tenure().life()) > life.number();
    boolean isBarred = life.isFenced() || life.isDisowned() || (isAtOdds && !own.isEmpty());
    boolean wasFenced = isFenced;
    // No entry of a life may be stored before its number is.
    isFenced = isBarred || folder.kept().number() != life.number();
    if (isBarred && !wasFenced) LOG.log(System.Logger.Level.WARNING, trouble().orElseThrow());
  }

  private Stream<FenceMessage> answersFrom(Region region, long nowNanos) {
    return links.answering(nowNanos).stream()
        .filter(call -> region.equals(call.dialled))
        .map(Call::word);
  }

  /** The home as it works at the addresses and in the life that this replica has for it. */
  private Holding atWork(Region region, long nowNanos) {
    return answersFrom(region, nowNanos)
        .filter(it -> it.isConfirmed() && it.lifeOrFirst() == known.admitted(region))
        .filter(it -> speaksForItsHome(it) && !isOld(it))
        .map(FenceMessage::holding)
        .findAny()
        .orElse(Holding.EMPTY);
  }

  private FenceMessage messageFor(Call call, long nowNanos) {
    var peer = call.link.peer();
    var told = former;
    var copy = Tenure.UNNAMED;
    var listed = Holding.EMPTY;
    long successor = 0;
    List<String> homeAddresses = List.of();
    if (call.heard instanceof FenceMessage heard && topology.has(heard.home())) {
      var theirs = heard.home();
      if (!theirs.equals(home)) {
        copy = logs.copied(theirs);
        listed = atWork(theirs, nowNanos);
      }
      if (heard.life() == FenceMessage.UNNUMBERED) {
        // Release 0.8.0 knows no numbers, and stops only if it is told that its tenure has ended.
        if (heard.tenure() != 0 && known.of(theirs) > Lives.FIRST)
          told = told.ending(theirs, heard.tenure());
        if (former.wasGivenUp(theirs, heard.tenure())) successor = listed.tenure().id();
      } else if (heard.life() == Lives.FIRST || heard.life() != copy.life()) copy = Tenure.UNNAMED;
      boolean differs = !listed.isEmpty() && !listed.epoch().equals(heard.holding().epoch());
      if (differs || topology.life(theirs) > Lives.FIRST)
        homeAddresses = claims.addressesIn(theirs);
    }
    return new FenceMessage(
        home,
        own,
        folder.kept().isFenced(),
        copy.id(),
        successor,
        told,
        life.number(),
        life.isConfirmed(),
        !isFenced && hasBegun(),
        known.raised(),
        topology.has(peer) ? network.addressesOf(peer) : List.of(),
        homeAddresses,
        listed.epoch());
  }
}
