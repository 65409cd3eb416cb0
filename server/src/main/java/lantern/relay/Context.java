package lantern.relay;

import java.util.random.RandomGenerator;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.cluster.Topology;
import lantern.peer.Encoder;
import lantern.peer.Network;
import lantern.plan.Routing;
import lantern.wan.Wan;

/** What all the lanes of one replica share. */
record Context(
    ReplicaId self,
    Region region,
    Topology topology,
    HomeLanes home,
    Network network,
    RandomGenerator random,
    Neighbourhood neighbourhood,
    Wan wan,
    Routing routing,
    Scheduler scheduler,
    DiskThrottle throttle,
    Encoder<Message> encoder) {}
