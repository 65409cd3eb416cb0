package lantern.replication.publish;

import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.replication.consensus.Leaders;
import lantern.replication.publish.PublishMessage.Testify;

/** Takes testimony one step towards its lane's leader, or drops it. Its witness repeats it. */
final class TestimonyCourier {
  private final Region own;
  private final Topology topology;
  private final Leaders leaders;
  private final Router router;

  TestimonyCourier(Region own, Topology topology, Leaders leaders, Router router) {
    this.own = own;
    this.topology = topology;
    this.leaders = leaders;
    this.router = router;
  }

  void take(Testify message, long nowNanos) {
    var lane = message.lane();
    // A peer with another config file may know of other lanes.
    if (!topology.lanes().contains(lane)) return;
    if (lane.home().equals(own)) {
      leaders.testify(lane.number(), message.testimony(), nowNanos);
      return;
    }
    var next = router.next(new LaneId(lane.home(), 0), message.scope(), nowNanos);
    if (next != null && SealCourier.hasRoom(next.link())) {
      next.link().send(new Testify(lane, next.scope(), message.testimony()).encode(), nowNanos);
    }
  }
}
