package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.cluster.Invariants.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.fairness.FairQueue;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.replication.publish.PublishMessage.Forward;
import lantern.replication.publish.PublishMessage.Reply;
import org.jspecify.annotations.Nullable;

/**
 * The proposals that go out on one link. The link's own queue is first come, first served, so it is
 * kept short. Proposals wait here instead, where projects take turns and a refusal is still
 * possible.
 */
final class Hop {
  /** A project with no more than this waiting or unanswered is never heavy. */
  private static final int LIGHT_BYTES = 64 << 10;

  private static final int NEIGHBOUR_QUEUE_BYTES = 256 << 10;

  /**
   * Proposals count after their callers have given up too, so this also bounds the peer's replies.
   */
  private static final long UNREPLIED_MAX_BYTES = 64 << 20;

  /** For a tunnel, where a large request may take as long again to cross. */
  private static final long HEAVY_WAIT_NANOS = SECONDS.toNanos(1);

  /** A proposal of up to this age can still be refused within a second. */
  private static final long REFUSABLE_NANOS = MILLISECONDS.toNanos(800);

  /** Two of these measure the link's rate, before a burst has reached that age. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(300);

  /**
   * @param scope for the receiver
   */
  private record Waiting(Proposal proposal, Proposal.Scope scope, long untilNanos) {}

  private final Link link;
  private final @Nullable Tunnel tunnel;
  private final Consumer<Proposal> notStored;
  private final FairQueue<String, Waiting> light = new FairQueue<>();
  private final FairQueue<String, Waiting> heavy = new FairQueue<>();
  private final ProposalQueueLimit backlog = new ProposalQueueLimit(PERIOD_NANOS);
  private final Map<Long, Proposal> unreplied = new LinkedHashMap<>();

  /** Waiting or unreplied. */
  private final Map<String, Long> bytesByProject = new HashMap<>();

  private long unrepliedBytes;
  private long nextId;

  /**
   * @param tunnel the link's, or null for a link to a neighbour
   * @param notStored takes back a proposal that was certainly not stored by way of this link
   */
  Hop(Link link, @Nullable Tunnel tunnel, Consumer<Proposal> notStored) {
    this.link = link;
    this.tunnel = tunnel;
    this.notStored = notStored;
  }

  void add(Proposal proposal, Proposal.Scope scope, long nowNanos) {
    if (!hasWaiting()) backlog.clear();
    long own = bytesByProject.merge(proposal.project, proposal.sizeBytes, Long::sum);
    long all = light.size() + heavy.size() + unrepliedBytes + proposal.sizeBytes;
    boolean isHeavy = own > LIGHT_BYTES && own * bytesByProject.size() >= all;
    var queue = isHeavy ? heavy : light;
    long untilNanos = proposal.deadlineNanos;
    if (tunnel != null && isHeavy) untilNanos = Math.min(untilNanos, nowNanos + HEAVY_WAIT_NANOS);
    if (backlog.refuses(queue.size(), proposal.deadlineNanos - nowNanos)) {
      forget(proposal);
      proposal.refuse(Outcome.Refused.OVERLOADED);
    } else {
      queue.add(proposal.project, new Waiting(proposal, scope, untilNanos), proposal.sizeBytes);
    }
  }

  /** Sends what the link has room for, and returns whether more waits. */
  boolean pump(long nowNanos) {
    long unrepliedBefore = unrepliedBytes;
    pump(light, TrafficClass.LIGHT, nowNanos);
    pump(heavy, TrafficClass.HEAVY, nowNanos);
    long sentBytes = unrepliedBytes - unrepliedBefore;
    if (sentBytes > 0 && backlog.noteServed(sentBytes, !hasWaiting(), nowNanos))
      refuseExcess(nowNanos);
    return hasWaiting();
  }

  /** Judges what heavy projects have lately added, as if the link's rate had been known by then. */
  private void refuseExcess(long nowNanos) {
    long[] aheadBytes = {0};
    var excess =
        heavy.takeIf(
            it -> {
              var proposal = it.proposal;
              boolean isRefused =
                  proposal.ageNanos(nowNanos) <= REFUSABLE_NANOS
                      && backlog.refuses(aheadBytes[0], proposal.deadlineNanos - nowNanos);
              if (!isRefused) aheadBytes[0] += proposal.sizeBytes;
              return isRefused;
            });
    excess.forEach(it -> forget(it.proposal));
    excess.forEach(it -> it.proposal.refuse(Outcome.Refused.OVERLOADED));
  }

  private void pump(FairQueue<String, Waiting> queue, TrafficClass traffic, long nowNanos) {
    while (!queue.isEmpty() && hasRoom(traffic, nowNanos)) {
      var next = queue.takeNext().item();
      var proposal = next.proposal;
      proposal.leave();
      unreplied.put(nextId, proposal);
      unrepliedBytes += proposal.sizeBytes;
      long deadlineNanos = link.toPeerNanos(proposal.deadlineNanos);
      byte[] message = new Forward(nextId++, deadlineNanos, next.scope, proposal.drafts).encode();
      if (tunnel == null) link.send(message, nowNanos);
      else tunnel.send(traffic, message, nowNanos);
    }
  }

  /** A link to a neighbour also carries copies of lanes, and publishes do not wait for those. */
  private boolean hasRoom(TrafficClass traffic, long nowNanos) {
    if (!link.isUp() || unrepliedBytes >= UNREPLIED_MAX_BYTES) return false;
    if (tunnel != null) return !tunnel.isBackedUp(traffic, nowNanos);
    return Math.min(link.queuedBytes(), unrepliedBytes) < NEIGHBOUR_QUEUE_BYTES;
  }

  void receive(Reply reply) {
    var proposal = unreplied.get(reply.id());
    if (proposal == null) return;
    int count = reply.outcomes().size();
    if (count != 0 && count != proposal.drafts.size()) {
      throw new WireReader.Malformed("a reply does not fit its proposal");
    }
    unreplied.remove(reply.id());
    unrepliedBytes -= proposal.sizeBytes;
    forget(proposal);
    check(
        bytesByProject.isEmpty() == (unrepliedBytes == 0 && !hasWaiting()),
        "a link's bytes are those of its proposals");
    if (count == 0) notStored.accept(proposal);
    else proposal.answer(reply.outcomes(), this::queuedMillisHere);
  }

  /** A leader cannot see a queue on the way back, and a far one takes the journey for a queue. */
  private int queuedMillisHere(int toldMillis) {
    if (toldMillis == Outcome.Stored.UNTOLD) return toldMillis;
    long moreNanos = tunnel == null ? link.queueDelayNanos() : -tunnel.route().roundTripNanos();
    return Math.clamp(toldMillis + NANOSECONDS.toMillis(moreNanos), 0, Integer.MAX_VALUE);
  }

  /** Hands back what should now go another way, and refuses what has waited too long. */
  void shed(Predicate<LaneId> leadsTo, long nowNanos) {
    if (!hasWaiting()) return;
    takeIf(it -> !leadsTo.test(it.proposal.lane)).forEach(notStored);
    takeIf(it -> nowNanos > it.untilNanos).forEach(it -> it.refuse(Outcome.Refused.OVERLOADED));
  }

  private List<Proposal> takeIf(Predicate<Waiting> isChosen) {
    var taken = new ArrayList<Proposal>();
    for (var queue : List.of(light, heavy))
      queue.takeIf(isChosen).forEach(it -> taken.add(it.proposal));
    taken.forEach(this::forget);
    return taken;
  }

  /** The peer may have stored these, so only their callers can try again. */
  void giveUp(Predicate<LaneId> isLost) {
    for (var proposal : unreplied.values()) {
      if (isLost.test(proposal.lane)) proposal.giveUp();
    }
  }

  /** Whether a caller still awaits an answer by way of this link. */
  boolean isBusy() {
    return hasWaiting() || unreplied.values().stream().anyMatch(proposal -> !proposal.isAnswered());
  }

  private boolean hasWaiting() {
    return !light.isEmpty() || !heavy.isEmpty();
  }

  private void forget(Proposal proposal) {
    bytesByProject.computeIfPresent(
        proposal.project,
        (_, bytes) -> bytes == proposal.sizeBytes ? null : bytes - proposal.sizeBytes);
  }
}
