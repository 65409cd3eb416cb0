package lantern.remote;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.peer.Link;
import lantern.peer.Network;
import lantern.peer.Service;
import lantern.topic.Freshness.Standing;
import org.jspecify.annotations.Nullable;

/**
 * Picks the replica that a gateway uses, and keeps spares ready. The spares rotate through the
 * region, so a gateway comes to see every replica's load without a link to each.
 */
final class Failover {
  /** A link that is silent for this long is closed. Until then, the gateway is not cut off. */
  static final long GIVE_UP_NANOS = MILLISECONDS.toNanos(1500);

  private static final int SPARES = 2;
  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(250);

  /** Healthy replicas differ by less. A frozen or stalled one falls this far behind by itself. */
  private static final long BEHIND_NANOS = MILLISECONDS.toNanos(400);

  // A move hands the next replica every watch and read again. If busy gateways left the replicas
  // that they keep busy, each move would cause the next, and nobody would be served.
  private static final long BUSY_BEHIND_NANOS = MILLISECONDS.toNanos(15_000);
  private static final long BUSY_GIVE_UP_NANOS = MILLISECONDS.toNanos(5000);

  private static final long MOVE_NANOS_PER_TOPIC = 15_000;

  /** On average. Drawn at random, so that gateways do not all move on the same news. */
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(2000);

  /** Why a gateway left a replica. */
  enum Reason {
    LOST("lost"),
    NOT_READY("not_ready"),
    SICK("sick"),
    BEHIND("behind"),
    CROWDED("crowded");

    final String label;

    Reason(String label) {
      this.label = label;
    }
  }

  /**
   * What a move would cost.
   *
   * @param isBusy the active replica has much of this gateway's work in hand
   */
  record Stake(int topics, boolean isBusy) {
    /** Waiting out a pause that is shorter than the move would be is the quicker way. */
    long patienceNanos() {
      return isBusy ? BUSY_BEHIND_NANOS : BEHIND_NANOS + topics * MOVE_NANOS_PER_TOPIC;
    }
  }

  record Move(Contact to, Reason reason) {}

  private final List<ReplicaId> rotation;
  private final Network network;
  private final RandomGenerator random;

  /** The oldest first. */
  private final List<Contact> contacts = new ArrayList<>();

  private @Nullable Contact active;
  private long movedAtNanos;
  private long dialAtNanos;
  private long reviewAtNanos;

  Failover(List<ReplicaId> replicas, Network network, RandomGenerator random, long nowNanos) {
    this.rotation = new ArrayList<>(replicas);
    Collections.shuffle(rotation, random);
    this.network = network;
    this.random = random;
    this.dialAtNanos = nowNanos;
    this.reviewAtNanos = nowNanos;
  }

  List<Contact> contacts() {
    return contacts;
  }

  /** It stays the active one, even once its link has closed, until there is another. */
  @Nullable Contact active() {
    return active;
  }

  @Nullable Contact on(Link link) {
    for (var contact : contacts) if (contact.link.equals(link)) return contact;
    return null;
  }

  List<Contact> spares(long nowNanos) {
    return contacts.stream()
        .filter(one -> !one.equals(active) && one.isReady() && one.isAnswering(nowNanos))
        .toList();
  }

  /**
   * Tends the links, and makes another replica the active one if that is better.
   *
   * @param served how fresh the active replica keeps the gateway
   */
  Optional<Move> review(Map<Region, Standing> served, Stake stake, long nowNanos) {
    boolean isDue = nowNanos - reviewAtNanos >= 0;
    if (isDue) reviewAtNanos = nowNanos + random.nextLong(REVIEW_NANOS / 2, REVIEW_NANOS * 3 / 2);
    var spares = spares(nowNanos);
    hangUp(spares, stake, nowNanos);
    if (isDue || (spares.isEmpty() && nowNanos - dialAtNanos >= 0)) dialNext(nowNanos);
    var move =
        spares.stream()
            .filter(spare -> !spare.link.isClosed())
            .reduce((one, other) -> better(one, other, nowNanos))
            .flatMap(
                best ->
                    reasonToTake(best, served, stake, isDue, nowNanos)
                        .map(reason -> new Move(best, reason)));
    if (move.isPresent()) {
      active = move.get().to;
      movedAtNanos = nowNanos;
    }
    return move;
  }

  private Optional<Reason> reasonToTake(
      Contact spare, Map<Region, Standing> served, Stake stake, boolean isDue, long nowNanos) {
    if (active == null || active.link.isClosed()) return Optional.of(Reason.LOST);
    if (!active.isReady()) return Optional.of(Reason.NOT_READY);
    // A replica that has just been handed every watch gets time to answer them.
    if (nowNanos - movedAtNanos < 2 * BEHIND_NANOS) return Optional.empty();
    long leadNanos = spare.leadNanos(served, nowNanos);
    if (leadNanos > stake.patienceNanos()) return Optional.of(Reason.BEHIND);
    if (!isDue || stake.isBusy || leadNanos < -BEHIND_NANOS / 2 || spare.isSick())
      return Optional.empty();
    if (active.isSick()) return Optional.of(Reason.SICK);
    boolean evens = spare.gateways() + 1 < active.gateways();
    return evens ? Optional.of(Reason.CROWDED) : Optional.empty();
  }

  private static Contact better(Contact one, Contact other, long nowNanos) {
    long leadNanos = one.leadNanos(other.standings(), nowNanos);
    if (Math.abs(leadNanos) > BEHIND_NANOS / 2) return leadNanos > 0 ? one : other;
    if (one.isSick() != other.isSick()) return one.isSick() ? other : one;
    return one.gateways() <= other.gateways() ? one : other;
  }

  private void hangUp(List<Contact> spares, Stake stake, long nowNanos) {
    for (var contact : contacts) {
      boolean isWanted =
          spares.contains(contact)
              ? spares.indexOf(contact) >= spares.size() - SPARES
              : contact.equals(active) || nowNanos - contact.dialledAtNanos < GIVE_UP_NANOS;
      long patienceNanos =
          stake.isBusy && contact.equals(active) ? BUSY_GIVE_UP_NANOS : GIVE_UP_NANOS;
      boolean isSilent = contact.link.silenceNanos(nowNanos) > patienceNanos;
      if (isSilent || (!isWanted && contact.publishes == 0)) contact.link.close();
    }
    contacts.removeIf(contact -> contact.link.isClosed());
  }

  private void dialNext(long nowNanos) {
    dialAtNanos = nowNanos + REDIAL_NANOS;
    for (var id : rotation) {
      if (contacts.stream().anyMatch(contact -> contact.link.peer().equals(id))) continue;
      contacts.add(new Contact(network.dial(id, Service.GATEWAY), nowNanos));
      rotation.remove(id);
      rotation.add(id);
      return;
    }
  }
}
