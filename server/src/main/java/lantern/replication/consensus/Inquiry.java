package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import lantern.base.cluster.Column;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.LogId;
import lantern.base.log.Testimony;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import lantern.base.peer.WireWriter;

/** Asks a few replicas in one column of another region how far they hold this home's lanes. */
final class Inquiry {
  /** Time for a handshake and an answer over the longest link. */
  static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  /** More than one, since any one may itself be behind or empty. */
  private static final int ANSWERS_WANTED = 3;

  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(200);

  /**
   * @param logIds each lane's newest committed entry, by its number
   * @param unkeptLanes a bit for each lane that the replica does not keep, and knows only by
   *     hearsay
   * @param recollected of all the lanes together, since no two share an epoch
   */
  record Answer(List<LogId> logIds, int unkeptLanes, List<Testimony> recollected) {
    boolean covers(List<LaneId> lanes) {
      return lanes.stream().noneMatch(lane -> (unkeptLanes >> lane.number() & 1) == 1);
    }
  }

  /** Those of the home that the column keeps. */
  private final List<LaneId> lanes;

  private final Network network;
  private final long startedAtNanos;
  private final int answersWanted;

  /** Those that have not answered and are not being asked, in the order of their turns. */
  private final List<ReplicaId> waiting;

  private final Set<ReplicaId> untried;

  /** Each open link, and whether the question has been sent on it. */
  private final Map<Link, Boolean> links = new LinkedHashMap<>();

  private final List<Answer> answers = new ArrayList<>();
  private int keepersAnswered;
  private long redialAtNanos;

  Inquiry(
      Topology topology,
      Region home,
      Region region,
      Column column,
      Network network,
      RandomGenerator random,
      long nowNanos) {
    var replicas = topology.replicas(region);
    Predicate<ReplicaId> isPresumed = id -> topology.presumedColumn(id).equals(column);
    this.lanes =
        topology.lanes(home).stream()
            .filter(it -> column.keeps(topology.columnIndex(region, it)))
            .toList();
    this.network = network;
    this.startedAtNanos = nowNanos;
    this.redialAtNanos = nowNanos;
    this.answersWanted =
        (int) Math.min(ANSWERS_WANTED, replicas.stream().filter(isPresumed).count());
    this.untried = new HashSet<>(replicas);
    this.waiting = new ArrayList<>(replicas);
    Collections.shuffle(waiting, random);
    waiting.sort(Comparator.comparing(isPresumed.negate()::test));
  }

  /** The region has answered, or cannot be reached. It is still asked in that case. */
  boolean isDone(long nowNanos) {
    return keepersAnswered == answersWanted
        || untried.isEmpty()
        || nowNanos - startedAtNanos > PATIENCE_NANOS;
  }

  List<Answer> answers() {
    return answers;
  }

  void receive(Link link, Answer answer) {
    if (links.remove(link) == null) return;
    answers.add(answer);
    if (answer.covers(lanes)) keepersAnswered++;
    untried.remove(link.peer());
    link.close();
  }

  void tick(long nowNanos) {
    for (var link : List.copyOf(links.keySet())) {
      if (link.silenceNanos(nowNanos) > PATIENCE_NANOS) link.close();
      if (link.isClosed()) {
        links.remove(link);
        untried.remove(link.peer());
        waiting.add(link.peer());
      } else if (link.isUp() && links.replace(link, false, true)) {
        link.send(new WireWriter().flag(true).toBytes(), nowNanos);
      }
    }
    if (nowNanos < redialAtNanos) return;
    redialAtNanos = nowNanos + REDIAL_NANOS;
    while (links.size() + keepersAnswered < answersWanted && !waiting.isEmpty()) {
      links.put(network.dial(waiting.removeFirst(), Service.RECOVERY), false);
    }
  }

  void close() {
    links.keySet().forEach(Link::close);
  }
}
