# One user takes all the room for gateways' topics

**Found by** a model testing the client port. One user followed 174,762 unused topics through two gateways. Every other project then got `not_ready` for each new topic, on a third gateway too.

**Cause.** A replica kept one count for all its gateways' topics, with no shares. A gateway's own table had none either.

**Fix.** A replica sees only digests, so it tells its gateways how much room is left, in a field at the end of its status. A gateway shares the lesser of that and its own room among users and projects. A topic counts against whoever first asked for it, for history too.

A user counts apart on each gateway, so the last sixteenth of the room is offered only in small parts. In the last quarter of that, the replica itself refuses the gateways that have most.

**Wrong first.** The replica shared all its room among gateways. A model testing that took 79% through one gateway and 12% through another. The first was then past its share, and refused everyone.

**Not chosen.** Sending a project with each watch would have made the replica keep it for every topic, and would not have told users apart.

**Limit.** The replica's word is up to 100 ms old. Several gateways that take all that is left within that time fill it, and a quiet project on one of those is then refused. So is one on an old gateway, which does not share.

**Tests.** `GatewayRoomTest`, `TopicRoomTest`.

**Cost.** One user gets 83% of a replica's room through one gateway.
