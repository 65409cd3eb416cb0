package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Tells a machine that runs apart, with a config file of its own, that its region works without it.
 * It refuses its neighbours' other calls, and those would prove nothing: a sound region of one gets
 * them too, from newcomers and from former voters. So only the first lane's leader calls, and it
 * names its voters once they have committed an entry that was written during the call.
 */
final class RollCall implements Endpoint {
  private static final System.Logger LOG = System.getLogger(RollCall.class.getName());
  private static final long CALL_EVERY_NANOS = MILLISECONDS.toNanos(500);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private static final class Absentee {
    @Nullable Link call;
    long dialledAtNanos;
    long ringingAtNanos;
    boolean isTold;

    Absentee(long nowNanos) {
      dialledAtNanos = nowNanos;
    }

    void hangUp() {
      if (call != null) call.close();
    }
  }

  private final GroupContext host;
  private final Group group;
  private final Network network;
  private final Map<ReplicaId, Absentee> absentees = new HashMap<>();

  RollCall(Group first, Network network) {
    this.host = first.host;
    this.group = first;
    this.network = network;
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    List<ReplicaId> voters = in.packed(() -> new ReplicaId(in.text()));
    link.close();
    var unlisted = voters.stream().filter(id -> !host.topology.has(id)).toList();
    if (2 * unlisted.size() <= voters.size() || !host.goneOnWithout.isEmpty()) return;
    // A sound folder under a stale file commits nothing as it is, and must keep its join token.
    if (!group.configuration().holdsForMajority(host.topology::has)) return;
    host.goneOnWithout = unlisted;
    group.rivals.trouble().ifPresent(why -> LOG.log(System.Logger.Level.WARNING, why));
  }

  /** It sets no time of its own: the turns that consensus takes are frequent enough. */
  @Override
  public long turn(long nowNanos) {
    boolean leads = group.role() instanceof Leader;
    if (!leads && absentees.isEmpty()) return Long.MAX_VALUE;
    for (var id : host.neighbours) {
      if (leads && !host.health.isHeard(id, nowNanos)) {
        tick(id, absentees.computeIfAbsent(id, _ -> new Absentee(nowNanos)), nowNanos);
      } else if (absentees.remove(id) instanceof Absentee back) {
        back.hangUp();
      }
    }
    return Long.MAX_VALUE;
  }

  private void tick(ReplicaId id, Absentee it, long nowNanos) {
    var call = it.call;
    long sinceDialNanos = nowNanos - it.dialledAtNanos;
    if (call == null || call.isClosed()) {
      if (sinceDialNanos < CALL_EVERY_NANOS) return;
      it.call = network.dial(id, Service.ROLL_CALL);
      it.dialledAtNanos = it.ringingAtNanos = nowNanos;
      it.isTold = false;
    } else if (sinceDialNanos > PATIENCE_NANOS) {
      call.close();
    } else if (!call.isUp()) {
      it.ringingAtNanos = nowNanos;
    } else if (!it.isTold && hasCommittedSince(it.ringingAtNanos)) {
      var out = new WireWriter();
      out.packed(Configuration.committedIn(group.lane).ids(), voter -> out.text(voter.name()));
      call.send(out.toBytes(), nowNanos);
      it.isTold = true;
    }
  }

  private boolean hasCommittedSince(long sinceNanos) {
    return group.lane.asOfNanos().orElse(sinceNanos) - sinceNanos > 0;
  }
}
