package lantern.replication.relay.state;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;
import lantern.replication.relay.message.RelayMessage.Answer;
import lantern.replication.relay.message.RelayMessage.Call;

/**
 * Finds out which neighbours have read this replica's status. A call follows the status on the same
 * link, and its answer follows all that the neighbour had said until then.
 */
public final class StatusReceipts {
  private final Set<Link> due = new LinkedHashSet<>();
  private final Map<ReplicaId, Long> answered = new HashMap<>();
  private long latest;

  /** Returns the number of a new call, which goes out with the next status. */
  public long open(List<Link> links) {
    due.addAll(links);
    return ++latest;
  }

  /** To be done straight after a status has been sent. */
  void send(long nowNanos) {
    for (var link : due) new Call(latest).sendOn(link, nowNanos);
    due.clear();
  }

  public void receive(ReplicaId from, Answer answer) {
    answered.put(from, answer.number());
  }

  public boolean hasAnswered(ReplicaId neighbour, long call) {
    return answered.getOrDefault(neighbour, 0L) >= call;
  }
}
