package lantern.replication.consensus;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LogId;
import lantern.base.log.Room;
import lantern.base.log.Testimony;
import lantern.base.peer.TestimonyCodec;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.seal.SealedEntry;
import lantern.base.topic.Epoch;
import lantern.replication.history.Lineage;

/** What the replicas of one lane say to each other. */
sealed interface RaftMessage {
  /**
   * From the leader: entries, or none as a sign of life.
   *
   * @param asOfNanos on the leader's clock, when it wrote its newest committed entry. Empty until
   *     one of its own has committed.
   * @param catchUp what the follower lacks has left the leader's memory, so it must ask a neighbour
   * @param others how many working voters the lane has besides this follower
   * @param lastPosition where the leader's log ends
   * @param mayStop stopping this follower would stop nothing that works now
   */
  record Append(
      long term,
      long previousPosition,
      long previousChain,
      List<Entry> entries,
      long committedThrough,
      OptionalLong asOfNanos,
      boolean catchUp,
      int others,
      long lastPosition,
      boolean mayStop)
      implements RaftMessage {

    /** The same, with its time on another clock. */
    Append translated(LongUnaryOperator toOtherNanos) {
      var asOf = asOfNanos.stream().map(toOtherNanos).findAny();
      return new Append(
          term,
          previousPosition,
          previousChain,
          entries,
          committedThrough,
          asOf,
          catchUp,
          others,
          lastPosition,
          mayStop);
    }

    private void write(WireWriter out) {
      out.number(term).number(previousPosition).int64(previousChain);
      out.packed(entries, out::entry).number(committedThrough).flag(asOfNanos.isPresent());
      asOfNanos.ifPresent(out::int64);
      out.flag(catchUp).number(others).number(lastPosition).flag(mayStop);
    }

    private static Append read(WireReader in) {
      return new Append(
          in.count(),
          in.count(),
          in.int64(),
          in.packed(in::entry),
          in.count(),
          in.flag() ? OptionalLong.of(in.int64()) : OptionalLong.empty(),
          in.flag(),
          in.below(Integer.MAX_VALUE),
          in.count(),
          in.flag());
    }
  }

  /** From the leader to a forwarder: an append for it, and for these others. */
  record Forward(List<ReplicaId> to, Append append) implements RaftMessage {}

  /** From a forwarder: the leader's append, with its time on the forwarder's clock. */
  record Forwarded(ReplicaId leader, Append append) implements RaftMessage {}

  /**
   * From a follower: its whole state, which replaces what it said before.
   *
   * @param inStep the latest append fitted its log. If not, it needs those from {@code
   *     nextPosition}.
   * @param syncedThrough it has this leader's entries on disk through here
   * @param lanesSent how many it leads or passes on. 0.5.0 leaves it out of a refusal.
   */
  record Ack(
      long term,
      Incarnation incarnation,
      boolean inStep,
      long nextPosition,
      long syncedThrough,
      Room room,
      boolean willingToLead,
      int lanesSent)
      implements RaftMessage {}

  /**
   * From a candidate. A pre-vote asks what the vote would be, and changes nothing.
   *
   * @param turn among candidates with the same log, the lowest should win
   */
  record RequestVote(
      long term, boolean preVote, long round, long lastTerm, long lastPosition, long turn)
      implements RaftMessage {
    boolean isAsNewAs(Entry last) {
      return lastTerm > last.term() || (lastTerm == last.term() && lastPosition >= last.position());
    }

    boolean outranks(RequestVote other) {
      if (lastTerm != other.lastTerm) return lastTerm > other.lastTerm;
      return lastPosition != other.lastPosition
          ? lastPosition > other.lastPosition
          : turn < other.turn;
    }
  }

  record RequestVoteReply(long term, long round, Incarnation incarnation, boolean granted)
      implements RaftMessage {}

  /** From a leader whose transfer target has its whole log: stand now. */
  record TimeoutNow(long term) implements RaftMessage {}

  /** To the leader, who ends the epoch if this shows that it has gone back. */
  sealed interface Evidence extends RaftMessage {
    List<Testimony> testimonies();
  }

  /** The word of a replica or a gateway. */
  record Dispute(Testimony testimony) implements Evidence {
    /** From a copy that has parted from the leader's. */
    static Dispute ofEnd(Lane copy) {
      return new Dispute(new Testimony.Missed(copy.committed().logId()));
    }

    @Override
    public List<Testimony> testimonies() {
      return List.of(testimony);
    }
  }

  /** A seal with the home's signature names this, and the lane seems to lack it. */
  record Witnessed(SealedEntry entry) implements Evidence {
    @Override
    public List<Testimony> testimonies() {
      return entry.testimonies();
    }
  }

  /** From the leader, to a follower that does not catch up: what committed where its log ends. */
  record Committed(long term, LogId logId) implements RaftMessage {}

  /**
   * To each neighbour, before any other message and whenever it changes: which history the sender
   * holds.
   *
   * @param lineage that of its newest configuration, with its newest committed entry
   * @param isSuspect its log is a copy, empty or cut short
   * @param branchTerm that of its latest recovery or new epoch
   * @param policy the one in force on the sender. 0.5.0 leaves it out.
   */
  record History(
      Lineage lineage,
      List<ReplicaId> voters,
      boolean isSuspect,
      long branchTerm,
      Optional<RegionPolicy.Upkeep> policy)
      implements RaftMessage {}

  /** To the leader: an absent region has since confirmed the lane through here. 0.6.0 skips it. */
  record Returned(Region region, Epoch epoch, long through) implements RaftMessage {}

  default byte[] encode(int lane) {
    var out = new WireWriter().number(lane);
    switch (this) {
      case Append m -> m.write(out.number(0));
      case Ack m -> {
        m.incarnation.write(out.number(1).number(m.term));
        out.flag(m.inStep).number(m.nextPosition).number(m.syncedThrough);
        out.choice(m.room).flag(m.willingToLead);
        out.number(m.lanesSent);
      }
      case RequestVote m -> {
        out.number(2).number(m.term).flag(m.preVote).int64(m.round);
        out.number(m.lastTerm).number(m.lastPosition).number(m.turn);
      }
      case RequestVoteReply m -> {
        m.incarnation.write(out.number(3).number(m.term).int64(m.round));
        out.flag(m.granted);
      }
      case TimeoutNow m -> out.number(4).number(m.term);
      // A leader of 0.6.0 reads the first, and skips the second.
      case Dispute(Testimony.Missed(LogId logId)) -> out.number(5).logId(logId);
      case Dispute(Testimony other) -> TestimonyCodec.write(other, out.number(11));
      case Witnessed m -> m.entry.write(out.number(10));
      case Committed m -> out.number(6).number(m.term).logId(m.logId);
      case Forward m -> m.append.write(out.number(7).packed(m.to, id -> out.text(id.name())));
      case Forwarded m -> m.append.write(out.number(8).text(m.leader.name()));
      case Returned m ->
          out.number(12).text(m.region.name()).int64(m.epoch.value()).number(m.through);
      case History m -> {
        m.lineage.write(out.number(9));
        out.packed(m.voters, id -> out.text(id.name())).flag(m.isSuspect).number(m.branchTerm);
        m.policy.ifPresent(policy -> policy.write(out));
      }
    }
    return out.toBytes();
  }

  /** Reads what follows the lane's number. */
  static RaftMessage decode(WireReader in) {
    return switch (in.kind(13)) {
      case 0 -> Append.read(in);
      case 1 ->
          new Ack(
              in.count(),
              Incarnation.read(in),
              in.flag(),
              in.count(),
              in.count(),
              in.choice(Room.values()),
              in.flag(),
              in.hasMore() ? in.below(Integer.MAX_VALUE) : 0);
      case 2 ->
          new RequestVote(in.count(), in.flag(), in.int64(), in.count(), in.count(), in.count());
      case 3 -> new RequestVoteReply(in.count(), in.int64(), Incarnation.read(in), in.flag());
      case 4 -> new TimeoutNow(in.count());
      case 5 -> new Dispute(new Testimony.Missed(in.logId()));
      case 11 -> new Dispute(TestimonyCodec.read(in));
      case 6 -> new Committed(in.count(), in.logId());
      case 7 -> new Forward(in.packed(() -> new ReplicaId(in.text())), Append.read(in));
      case 8 -> new Forwarded(new ReplicaId(in.text()), Append.read(in));
      case 10 -> new Witnessed(SealedEntry.read(in));
      case 12 -> new Returned(new Region(in.text()), new Epoch(in.int64()), in.count());
      default ->
          new History(
              Lineage.read(in),
              in.packed(() -> new ReplicaId(in.text())),
              in.flag(),
              in.count(),
              in.hasMore() ? Optional.of(RegionPolicy.Upkeep.read(in)) : Optional.empty());
    };
  }
}
