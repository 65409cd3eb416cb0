package lantern.replication.relay.pull;

import static lantern.replication.relay.pull.OtherPullers.PATIENCE_NANOS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.peer.Link;
import lantern.base.topic.Epoch;
import lantern.replication.relay.copy.CopyReceiver;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.Ranges;
import lantern.replication.relay.message.Ranges.Range;
import lantern.replication.relay.message.RelayMessage.Admitted;
import lantern.replication.relay.message.RelayMessage.AskAdmitted;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.relay.state.RelayCounters;

/**
 * Counts each entry that crosses to this replica as new to the region, or as a second copy. A lone
 * puller knows at once. While a neighbour may have pulled the same entries, it is asked first. Only
 * the counters wait for the answer.
 */
public final class Admissions implements CopyReceiver.Tally {
  private static final int MAX_UNCOUNTED = 16_384;
  private static final int MAX_EPOCHS = 16;

  /**
   * An entry that has yet to be counted.
   *
   * @param mayBeNew no neighbour's copy is known to have come first
   * @param crossed the bytes that another region sent to this very replica
   * @param awaited the neighbours that have yet to say whether they pulled it
   */
  private record Uncounted(
      int events, boolean mayBeNew, List<Range> crossed, Set<ReplicaId> awaited, long atNanos) {}

  private final RelayContext context;
  private final LocalLane localLane;
  private final RelayCounters tally;
  private final OtherPullers others;
  private final TreeMap<Long, Uncounted> uncounted = new TreeMap<>();

  /** The latest positions that were counted here as new. */
  private final Ranges admitted = new Ranges();

  /** The latest offsets that came as a neighbour's pieces, and so did not cross again. */
  private final Ranges inherited = new Ranges();

  /**
   * The end of the furthest copy that it has seen in its region, in each of the latest epochs. A
   * restored home sends those entries again.
   */
  private final SequencedMap<Epoch, Long> regionHad = new LinkedHashMap<>();

  private long tickedAtNanos;

  Admissions(RelayContext context, LocalLane localLane, RelayCounters tally, long nowNanos) {
    this.context = context;
    this.localLane = localLane;
    this.tally = tally;
    this.others = new OtherPullers(context.neighbourhood(), localLane);
    this.tickedAtNanos = nowNanos;
  }

  void noteInherited(long from, long until) {
    inherited.add(from, until);
    // A gap that is closed can only hide a second copy, and never make one up.
    while (inherited.count() > WanCodec.MAX_RANGES) inherited.joinFirstTwo();
  }

  /** The latest positions that were counted here as new to the region. */
  public List<Range> admitted() {
    return admitted.within(0, Offsets.END);
  }

  @Override
  public void received(Entry entry) {
    tally.receivedPiece(entry.sizeBytes(), 0);
  }

  /** An entry has been put together from pieces, or has come with a snapshot. */
  @Override
  public void stored(Entry entry, long nowNanos) {
    var awaited = others.whoMayHavePulled(nowNanos);
    boolean isNew = isPastTheRegion(entry.logId());
    if (isNew && awaited.isEmpty()) {
      admit(entry.position(), entry.eventCount());
      return;
    }
    long start = Offsets.startOf(entry.position());
    var crossed = inherited.gaps(start, start + entry.sizeBytes());
    if (awaited.isEmpty()) countSecondCopy(entry.eventCount(), crossed);
    else
      await(entry.position(), new Uncounted(entry.eventCount(), isNew, crossed, awaited, nowNanos));
  }

  /** These parts of an entry were held here when the lane got all of it from a neighbour. */
  void noteOvertaken(long position, int events, List<Range> held) {
    var crossed = without(held, inherited);
    var awaited = others.all();
    if (crossed.isEmpty() || awaited.isEmpty()) return;
    await(position, new Uncounted(events, false, crossed, awaited, tickedAtNanos));
  }

  /** Counts all that waits. Positions may mean something else from now on. */
  void forget() {
    while (!uncounted.isEmpty()) giveUpOnFirst();
    admitted.clear();
    inherited.clear();
  }

  void tick(Peers peers, boolean hasDuty, long nowNanos) {
    boolean isPollDue = RelayTiming.isPollDue(tickedAtNanos, nowNanos);
    tickedAtNanos = nowNanos;
    noteFurthestCopy(hasDuty ? peers.all() : List.of());
    for (var dead : others.review(peers, hasDuty, nowNanos))
      for (long position : List.copyOf(uncounted.keySet())) stopAwaiting(dead, position);
    while (!uncounted.isEmpty()
        && nowNanos - uncounted.firstEntry().getValue().atNanos > PATIENCE_NANOS) giveUpOnFirst();
    if (!isPollDue || uncounted.isEmpty()) return;
    var awaited = new HashSet<ReplicaId>();
    uncounted.values().forEach(it -> awaited.addAll(it.awaited));
    for (Peer peer : peers.all())
      if (awaited.contains(peer.id()))
        new AskAdmitted(localLane.id()).sendOn(peer.link(), nowNanos);
  }

  private void noteFurthestCopy(List<Peer> peers) {
    noteCopy(localLane.lane().committed().logId());
    for (var peer : peers) noteCopy(peer.status().mark());
  }

  private void noteCopy(LogId mark) {
    if (isPastTheRegion(mark)) regionHad.putLast(mark.epoch(), mark.position());
    if (regionHad.size() > MAX_EPOCHS) regionHad.pollFirstEntry();
  }

  private boolean isPastTheRegion(LogId id) {
    return id.position() > regionHad.getOrDefault(id.epoch(), 0L);
  }

  /**
   * @param hasDuty it may yet store pieces past the end of its copy
   */
  public void answer(Link link, boolean hasDuty, long nowNanos) {
    var assembled = new Ranges();
    uncounted.forEach(
        (position, entry) -> {
          if (entry.mayBeNew) assembled.add(position, position + 1);
        });
    while (assembled.count() > WanCodec.MAX_RANGES) assembled.joinFirstTwo();
    new Admitted(
            localLane.id(),
            localLane.mark().epoch(),
            hasDuty ? localLane.position() : Offsets.END,
            admitted(),
            assembled.within(0, Offsets.END),
            inherited.within(0, Offsets.END))
        .sendOn(link, nowNanos);
  }

  public void receive(ReplicaId from, Admitted answer) {
    boolean isSameHistory = answer.epoch().equals(localLane.mark().epoch());
    var counted = Ranges.of(answer.admitted());
    var waiting = Ranges.of(answer.uncounted());
    var handedOver = Ranges.of(answer.inherited());
    // If both wait for each other, the lower id admits.
    boolean yields = from.compareTo(context.self()) < 0;
    for (long position : List.copyOf(uncounted.headMap(answer.throughPosition(), true).keySet())) {
      var entry = uncounted.get(position);
      if (entry == null || !entry.awaited.contains(from)) continue;
      boolean isTheirs =
          counted.contains(position) || (waiting.contains(position) && (yields || !entry.mayBeNew));
      if (isSameHistory && isTheirs) {
        uncounted.remove(position);
        countSecondCopy(entry.events, without(entry.crossed, handedOver));
      } else {
        stopAwaiting(from, position);
      }
    }
  }

  private void await(long position, Uncounted entry) {
    uncounted.put(position, entry);
    if (uncounted.size() > MAX_UNCOUNTED) giveUpOnFirst();
  }

  private void stopAwaiting(ReplicaId neighbour, long position) {
    if (uncounted.get(position) instanceof Uncounted entry
        && entry.awaited.remove(neighbour)
        && entry.awaited.isEmpty()) countAsOnlyCopy(position, entry);
  }

  private void giveUpOnFirst() {
    var first = uncounted.firstEntry();
    countAsOnlyCopy(first.getKey(), first.getValue());
  }

  private void countAsOnlyCopy(long position, Uncounted entry) {
    uncounted.remove(position);
    if (entry.mayBeNew) admit(position, entry.events);
  }

  private void admit(long position, int events) {
    tally.assembled(events);
    admitted.add(position, position + 1);
    if (admitted.count() > WanCodec.MAX_RANGES) admitted.removeFirst();
  }

  private void countSecondCopy(int events, List<Range> bytes) {
    for (var range : bytes) {
      tally.repeated(range.until() - range.from());
      if (Offsets.inEntry(range.from()) == 0) tally.receivedAgain(events);
    }
  }

  private static List<Range> without(Collection<Range> ranges, Ranges excluded) {
    var rest = new ArrayList<Range>();
    for (var range : ranges) rest.addAll(excluded.gaps(range.from(), range.until()));
    return rest;
  }
}
