package lantern.replication.relay.state;

import java.util.random.RandomGenerator;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Encoder;
import lantern.base.peer.Network;
import lantern.replication.plan.Routing;
import lantern.replication.relay.message.RelayMessage;
import lantern.replication.wan.Wan;

/** What all the lanes of one replica share. */
public record RelayContext(
    ReplicaId self,
    Region region,
    Topology topology,
    HomeLanes home,
    Network network,
    RandomGenerator random,
    Neighbourhood neighbourhood,
    Wan wan,
    Routing routing,
    LinkScheduler scheduler,
    BacklogPace pace,
    PullWindow.Reserve reserve,
    Encoder<RelayMessage> encoder) {}
