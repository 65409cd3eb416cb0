package lantern.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import lantern.cluster.ReplicaId;
import lantern.log.LogId;
import lantern.peer.Link;
import lantern.peer.Network;
import lantern.peer.Service;
import lantern.peer.WireWriter;

/** Asks a few replicas of one other region how far they hold this home's lanes. */
final class Inquiry {
  /** Time for a handshake and an answer over the longest link. */
  static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  /** More than one, since any one may itself be behind or empty. */
  private static final int ANSWERS_WANTED = 3;

  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(200);

  private final Network network;
  private final long startedAtNanos;
  private final int answersWanted;

  /** Those that have not answered and are not being asked, in the order of their turns. */
  private final List<ReplicaId> waiting;

  private final Set<ReplicaId> untried;

  /** Each open link, and whether the question has been sent on it. */
  private final Map<Link, Boolean> links = new LinkedHashMap<>();

  private final List<List<LogId>> answers = new ArrayList<>();
  private long redialAtNanos;

  Inquiry(List<ReplicaId> replicas, Network network, RandomGenerator random, long nowNanos) {
    this.network = network;
    this.startedAtNanos = nowNanos;
    this.redialAtNanos = nowNanos;
    this.answersWanted = Math.min(ANSWERS_WANTED, replicas.size());
    this.untried = new HashSet<>(replicas);
    this.waiting = new ArrayList<>(replicas);
    Collections.shuffle(waiting, random);
  }

  /** The region has answered, or cannot be reached. It is still asked in that case. */
  boolean isDone(long nowNanos) {
    return answers.size() == answersWanted
        || untried.isEmpty()
        || nowNanos - startedAtNanos > PATIENCE_NANOS;
  }

  /** Each has a log id for every lane, by its number. */
  List<List<LogId>> answers() {
    return answers;
  }

  void receive(Link link, List<LogId> logIds) {
    if (links.remove(link) == null) return;
    answers.add(logIds);
    untried.remove(link.peer());
    link.close();
  }

  void tend(long nowNanos) {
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
    while (links.size() + answers.size() < answersWanted) {
      links.put(network.dial(waiting.removeFirst(), Service.RECOVERY), false);
    }
  }

  void close() {
    links.keySet().forEach(Link::close);
  }
}
