package lantern.replication.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import lantern.Warnings;
import lantern.base.cluster.Levels;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex;
import lantern.base.log.MemoryLog;
import lantern.base.log.Room;
import lantern.base.log.Testimony;
import lantern.base.peer.Tape;
import lantern.base.peer.WireReader;
import lantern.base.topic.Epoch;
import lantern.replication.consensus.RaftMessage.RequestVote;
import lantern.replication.consensus.RaftMessage.RequestVoteReply;
import lantern.replication.fence.Fence;
import lantern.replication.fence.FirstLife;
import lantern.replication.health.Health;
import lantern.replication.history.Lineage;
import lantern.sim.CountedUse;
import org.junit.jupiter.api.Test;

/** Orders of messages that TCP makes too rare for the simulator, played by hand to replica A. */
class ElectionTest {
  private static final long NOW = Duration.ofSeconds(1).toNanos();

  private final Tape b = Tape.up(new ReplicaId("b"));
  private final Tape c = Tape.up(new ReplicaId("c"));
  private final MemoryLog log = new MemoryLog();
  private final Group a = group();

  /** What B and C vote with. */
  private long joinToken;

  private long wallMillis;

  @Test
  void aRecoveryElectsWithTheIncarnationsThatWerePolled() {
    recoverWithIncarnations(2, 2);
    assertTrue(a.asLeader().isPresent());
  }

  /** No process draws undated epochs any more, so a region that shows one is merely stale. */
  @Test
  void aHomeThatWasRebuiltHasReplacedAnUndatedEpoch() {
    wallMillis = 1_800_000_000_000L;
    recoverWithIncarnations(2, 2);
    var change =
        new Testimony.SawSwitch(new Epoch(7), Testimony.UNKNOWN_TERM, a.log.last().logId());
    assertEquals(RollbackJudge.Finding.SOUND, RollbackJudge.ofRecovery(a).judge(change));
  }

  @Test
  void aVoteFromAnIncarnationThatWasNotPolledDoesNotCompleteARecovery() {
    recoverWithIncarnations(2, 4);
    assertFalse(a.asLeader().isPresent());
  }

  @Test
  void aVoteIsSentOnlyOnceItIsSyncedAndNeverAgain() {
    var request = new RequestVote(1, false, 7, 0, 0, 0);
    a.receive(b.link, request, 0);
    a.speak(0);
    assertTrue(b.frames.isEmpty());
    log.sync();
    a.speak(0);
    assertTrue(assertInstanceOf(RequestVoteReply.class, sentTo(b)).granted());
    a.receive(b.link, request, 0);
    assertFalse(assertInstanceOf(RequestVoteReply.class, sentTo(b)).granted());
  }

  @Test
  void aReplicaThatDropsItsLaneIsANewIncarnation() {
    recoverWithIncarnations(2, 2);
    var before = a.incarnation();
    assertTrue(a.isConfirmed());
    a.lane.yieldToOtherHistory();
    a.advance(NOW);
    assertNotEquals(before.id(), a.incarnation().id());
    assertTrue(a.incarnation().isSuspect());
    assertFalse(a.asLeader().isPresent());
  }

  @Test
  void aFirstLeaderWhoseEntryReachedNobodyWarnsOfNoLoss() {
    joinToken = HardState.SUSPECT;
    try (var warnings = new Warnings(Candidate.class)) {
      recoverWithIncarnations(2, 2);
      log.sync();
      a.stepDown(0);
      recoverWithIncarnations(2, 2);

      assertTrue(a.asLeader().isPresent());
      assertEquals(List.of(), warnings.messages);
    }
  }

  /** A folder that 0.5.0 formed has no root to tell it by. */
  @Test
  void aLogWithAnotherFirstEntryIsARivalBeforeAnyCommit() {
    recoverWithIncarnations(2, 2);
    a.advance(NOW);
    var rootless = Lineage.NONE.branching(Entry.NONE, a.term() + 9, new Epoch(5));

    a.receive(
        a.host.mesh.link(b.peer()),
        new RaftMessage.History(rootless, a.configuration().ids(), false, 9, Optional.empty()),
        NOW);

    assertEquals(0, log.committedThrough());
    assertTrue(a.rivals.has(b.peer()));
  }

  private void recoverWithIncarnations(long preVotingIncarnation, long votingIncarnation) {
    a.advance(NOW);
    for (long incarnation : List.of(preVotingIncarnation, votingIncarnation)) {
      log.sync();
      a.speak(NOW);
      var request = assertInstanceOf(RequestVote.class, sentTo(b));
      a.receive(
          b.link,
          new RequestVoteReply(
              request.term(), request.round(), new Incarnation(incarnation, joinToken), true),
          NOW);
      a.receive(
          c.link,
          new RequestVoteReply(
              request.term(), request.round(), new Incarnation(3, joinToken), true),
          NOW);
    }
  }

  private static RaftMessage sentTo(Tape peer) {
    byte[] frame = peer.frames.removeLast();
    return RaftMessage.decode(new WireReader(Arrays.copyOfRange(frame, 18, frame.length)));
  }

  private Group group() {
    var self = new ReplicaId("a");
    var home = new Region("lisbon");
    var topology =
        new Topology(new LinkedHashMap<>(Map.of(home, List.of(self, b.peer(), c.peer()))), 1);
    var health = new Health(self, topology, List.of(), null, new CountedUse(), 0);
    health.control().receive(b.link, new WireReader(new byte[1]), 0);
    health.control().receive(c.link, new WireReader(new byte[1]), 0);
    var emptyIndex =
        (LaneIndex)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LaneIndex.class},
                (_, method, _) ->
                    method.getReturnType() == boolean.class ? (Object) false : (Object) 0L);
    var lane = new Lane(topology.lanes().getFirst(), log, emptyIndex);
    var policy = new Retention.Policy(Duration.ofMinutes(1), Duration.ofMinutes(1));
    var retention = new Retention(policy, topology, home, List.of(lane), 0);
    var witnesses = new Witnesses(home, topology, List.of(), null, null, new SplittableRandom(1));
    var host =
        new GroupContext(
            self,
            topology,
            health,
            retention,
            witnesses,
            logs ->
                new Fence(
                    self,
                    topology,
                    logs,
                    new FirstLife(),
                    (_, _) -> null,
                    new SplittableRandom(1),
                    0),
            new Levels(Levels.Release.THIS, Levels.Folder.NONE),
            () -> Room.PLENTY,
            new SplittableRandom(1),
            () -> wallMillis);
    var group = new Group(host, lane, 0);
    host.formation.add(group);
    host.formation.waiveOrder();
    return group;
  }
}
