package lantern.consensus;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import lantern.cluster.ReplicaId;
import lantern.consensus.Message.Ack;
import lantern.consensus.Message.Answer;
import lantern.consensus.Message.Append;
import lantern.consensus.Message.Ask;
import lantern.consensus.Message.Dispute;
import lantern.consensus.Message.TakeOver;
import lantern.log.Ballot;
import lantern.log.Entry;
import lantern.log.Lane;
import lantern.log.LaneLog;
import lantern.peer.Encoder;
import lantern.peer.Link;

/** This replica's part in one lane's Raft group: its term, its vote, its seat and its role. */
final class Group {
  final Host host;
  final Lane lane;
  final LaneLog log;

  private final Encoder<Message> encoder;
  private Role role;
  private Roster roster;
  private Entry rosterEntry = Entry.NONE;
  private Entry last = Entry.NONE;
  private long grewAtNanos;
  private long elections;
  private boolean hasMetAll;

  Group(Host host, Lane lane, long nowNanos) {
    this.host = host;
    this.lane = lane;
    this.log = lane.log();
    this.encoder = new Encoder<>(message -> message.encode(lane.id().number()));
    this.roster = seed();
    this.grewAtNanos = nowNanos;
    this.role = new Follower(this, nowNanos);
    refresh(nowNanos);
  }

  void receive(Link link, Message message, long nowNanos) {
    refresh(nowNanos);
    switch (message) {
      case Append append when append.term() < term() -> send(link.peer(), refusal(), nowNanos);
      case Append append -> follow(append.term(), nowNanos).receive(link, append, nowNanos);
      case Ack ack when ack.term() > term() -> follow(ack.term(), nowNanos);
      case Ack ack -> {
        if (ack.term() == term() && role instanceof Leader leader) {
          leader.receive(link.peer(), ack, nowNanos);
        }
      }
      case Ask ask -> answer(link.peer(), ask, nowNanos);
      case Answer answer -> {
        if (role instanceof Candidate candidate) candidate.receive(link.peer(), answer, nowNanos);
      }
      case TakeOver takeOver -> {
        if (takeOver.term() == term() && role instanceof Follower)
          role = Candidate.heir(this, nowNanos);
      }
      case Dispute dispute -> {
        if (role instanceof Leader leader) leader.dispute(dispute.theirs());
      }
    }
  }

  void advance(long nowNanos) {
    refresh(nowNanos);
    role.advance(nowNanos);
  }

  void speak(long nowNanos) {
    refresh(nowNanos);
    role.speak(nowNanos);
  }

  /** Entering a term spends the vote in it, so a term is all that a vote needs stored. */
  private void answer(ReplicaId candidate, Ask ask, long nowNanos) {
    if (ask.poll() && role instanceof Candidate rival && rival.yieldsTo(ask)) stepDown(nowNanos);
    if (ask.poll() && role instanceof Follower follower) {
      follower.polledBy(candidate, ask, nowNanos);
    } else if (!ask.poll() && ask.isAsNewAs(last) && ask.term() > term()) {
      var vote = new Answer(ask.term(), ask.round(), voter(), true);
      follow(ask.term(), nowNanos).voteOnceSynced(candidate, vote);
    } else {
      refuse(candidate, ask, nowNanos);
    }
  }

  void refuse(ReplicaId candidate, Ask ask, long nowNanos) {
    send(candidate, new Answer(term(), ask.round(), voter(), false), nowNanos);
  }

  /** Notices what happened to the log, here or in a catch-up from a neighbour. */
  void refresh(long nowNanos) {
    if (log.ballot().boot() == 0) {
      var found = log.last().position() == 0 ? log.ballot().suspect() : log.ballot();
      log.store(new Ballot(term(), host.drawName(), found.ticket()));
      role = new Follower(this, nowNanos);
    }
    if (log.last().chain() != last.chain()) {
      last = log.last();
      grewAtNanos = nowNanos;
      readRoster();
      if (last.term() > term()) follow(last.term(), nowNanos);
    }
    takeSeat();
  }

  private void readRoster() {
    var entry = last.position() == 0 ? Entry.NONE : log.rosterAt(last.position()).orElseThrow();
    if (entry.chain() == rosterEntry.chain()) return;
    rosterEntry = entry;
    roster = entry.position() == 0 ? seed() : Roster.decode(entry);
  }

  private boolean isRosterCommitted() {
    return rosterEntry.position() <= log.committedThrough();
  }

  private void takeSeat() {
    var ballot = log.ballot();
    var seat = roster.seat(host.self).orElse(Roster.Seat.VACANT);
    if (seat.boot() != ballot.boot() || seat.ticket() == ballot.ticket()) return;
    boolean headsAreSafe = lane.index().durableThrough() >= log.firstPosition() - 1;
    if (headsAreSafe && (seat.trusted() || isRosterCommitted())) {
      log.store(new Ballot(ballot.term(), ballot.boot(), seat.ticket()));
    }
  }

  Follower follow(long term, long nowNanos) {
    if (term == term() && role instanceof Follower follower) return follower;
    enter(term);
    var follower = new Follower(this, nowNanos);
    role = follower;
    return follower;
  }

  void stepDown(long nowNanos) {
    follow(term(), nowNanos);
  }

  void become(Role role) {
    this.role = role;
  }

  void enter(long term) {
    if (term > term()) log.store(new Ballot(term, log.ballot().boot(), log.ballot().ticket()));
  }

  void countElection() {
    elections++;
  }

  void send(ReplicaId to, Message message, long nowNanos) {
    host.mesh.send(to, encoder.encode(message), nowNanos);
  }

  /** The voters that come before this replica for the lane. */
  List<ReplicaId> preferred() {
    return host.topology.succession(roster.ids(), lane.id()).stream()
        .takeWhile(id -> !id.equals(host.self))
        .toList();
  }

  Role role() {
    return role;
  }

  Optional<Leader> asLeader() {
    return role instanceof Leader leader ? Optional.of(leader) : Optional.empty();
  }

  long term() {
    return log.ballot().term();
  }

  Voter voter() {
    return new Voter(log.ballot().boot(), log.ballot().ticket());
  }

  Roster roster() {
    return roster;
  }

  boolean isConfirmed() {
    return roster.counts(host.self, voter());
  }

  /** Takes the leader's count of the other voters that work. */
  void meet(int others) {
    if (hasMetAll || others + 1 < roster.majority()) return;
    hasMetAll =
        roster.ids().stream().filter(id -> !id.equals(host.self) && host.reaches(id)).count()
            >= others;
  }

  /**
   * Since it started, this replica has reached as many voters as its leader does. Two that restart
   * in turn may each hold a stale address for the other, and until then neither should take a lane.
   */
  boolean hasMetAll() {
    return hasMetAll;
  }

  /** If so, the other regions are asked now, while the last replicas are still starting. */
  boolean mayNeedRecovery(long nowNanos) {
    return role.leader(nowNanos) == null
        && last.position() > 0
        && !(isConfirmed() && Candidate.mayStand(this));
  }

  /** When the log last changed. Its newest entry was written no later. */
  long grewAtNanos() {
    return grewAtNanos;
  }

  long elections() {
    return elections;
  }

  /**
   * Who must take part in a recovery. An old roster may lack a replica that holds a newer one, so
   * those in the config file are asked too.
   */
  Set<ReplicaId> everyone() {
    var everyone = new TreeSet<>(roster.ids());
    everyone.addAll(host.neighbours);
    host.gone.forEach(everyone::remove);
    everyone.add(host.self);
    return everyone;
  }

  private Roster seed() {
    return Roster.seed(host.topology.replicas(lane.id().home()));
  }

  /** Tells a leader of an earlier term that it is over. */
  private Ack refusal() {
    return new Ack(term(), voter(), false, 1, 0, host.room.get(), false);
  }
}
