package lantern.base.config;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;

/**
 * Chooses whom a process asks for their records. A settled cluster asks nothing.
 *
 * <p>Every greeting between replicas has a digest of the sender's record. A replica asks whoever
 * greets it with another digest than its own. After its own has changed, it asks the others until
 * they have answered, and so greets them. News therefore spreads both ways once a cut heals.
 */
final class ConfigPoll {
  /** The count tells a digest that has come back, as after a restore, from one that stayed. */
  private record Greeting(long digest, long changes) {
    static final Greeting NONE = new Greeting(0, 0);

    Greeting then(OptionalLong told) {
      long next = told.orElse(digest + 1);
      return next == digest ? this : new Greeting(next, changes + 1);
    }
  }

  /** The two ends' digests when a question was put. */
  private record Digests(long mine, Greeting theirs) {}

  private record Reply(PeerConfig answer, Digests askedAt) {}

  private final Optional<Region> toTellAll;
  private final Map<ReplicaId, Greeting> greetings = new ConcurrentHashMap<>();
  private final Map<ReplicaId, Digests> answered = new HashMap<>();
  private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
  private final int few;
  private int turn;
  private int samples;
  private boolean isSampleDue;

  /**
   * @param toTellAll a replica's own region. In any other, a few answers are enough.
   * @param few how many that is, and the most of one region that are asked at once
   * @param firstTurn differs between processes, so that they do not all ask the same few
   */
  ConfigPoll(Optional<Region> toTellAll, int few, int firstTurn) {
    this.few = few;
    this.toTellAll = toTellAll;
    this.turn = firstTurn;
    this.samples = firstTurn;
  }

  /**
   * Safe on any thread.
   *
   * @param digest empty from 0.6.0, so that each of its greetings may mean news
   */
  void greeted(ReplicaId peer, OptionalLong digest) {
    greetings.compute(peer, (_, last) -> (last == null ? Greeting.NONE : last).then(digest));
  }

  void askAllAgain() {
    answered.clear();
  }

  /** Has the next round ask one replica of each region, though it has answered before. */
  void askSomeAgain() {
    isSampleDue = true;
    samples++;
  }

  /** Asks those of these replicas that are due, and gives the answers since the last round. */
  List<PeerConfig> round(
      Config config, List<Config.Replica> among, long digest, LiveConfig.Subject subject) {
    var due = new HashMap<ReplicaId, Digests>();
    turn += few;
    for (var region : among.stream().map(Config.Replica::region).distinct().toList()) {
      var ids = among.stream().filter(it -> it.region().equals(region)).map(Config.Replica::id);
      for (var id : dueIn(region, ids.toList(), digest)) {
        due.put(id, new Digests(digest, greetings.getOrDefault(id, Greeting.NONE)));
      }
    }
    isSampleDue = false;
    if (!due.isEmpty()) {
      subject.ask(
          config,
          among.stream().filter(it -> due.containsKey(it.id())).toList(),
          answer -> {
            if (due.get(answer.id()) instanceof Digests at) replies.add(new Reply(answer, at));
          });
    }
    var answers = new ArrayList<PeerConfig>();
    while (replies.poll() instanceof Reply(var answer, var askedAt)) {
      answered.put(answer.id(), askedAt);
      answers.add(answer);
    }
    return answers;
  }

  private List<ReplicaId> dueIn(Region region, List<ReplicaId> ids, long digest) {
    boolean isOwn = toTellAll.equals(Optional.of(region));
    boolean areEnoughTold = !isOwn && ids.stream().filter(id -> wasTold(id, digest)).count() >= few;
    var inTurn = new ArrayList<>(ids);
    Collections.rotate(inTurn, turn);
    var sample = isSampleDue ? ids.get(Math.floorMod(samples, ids.size())) : null;
    return inTurn.stream()
        .filter(
            id ->
                id.equals(sample)
                    || hasNews(id, digest)
                    || (isOwn && hasChanged(id))
                    || !(areEnoughTold || wasTold(id, digest)))
        .limit(few)
        .toList();
  }

  private boolean wasTold(ReplicaId peer, long digest) {
    return answered.get(peer) instanceof Digests last && last.mine == digest;
  }

  private boolean hasNews(ReplicaId peer, long digest) {
    return greetings.get(peer) instanceof Greeting it && it.digest != digest && hasChanged(peer);
  }

  /** A neighbour that has come to agree is news too, since it counts towards a majority. */
  private boolean hasChanged(ReplicaId peer) {
    return greetings.get(peer) instanceof Greeting theirs
        && !(answered.get(peer) instanceof Digests last && last.theirs.equals(theirs));
  }
}
