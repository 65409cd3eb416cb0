# One user takes all the room for gateways' topics

**Found by** a model testing the client port. One user followed 174,762 unused topics through two gateways. Every other project then got `not_ready` for each new topic, on a third gateway too.

**Cause.** A replica kept one count for all its gateways' topics, with no shares. A gateway's own table had none either.

**Fix.** A replica sees only digests, so the room is shared out in two steps. The replica shares it among gateways, and tells each what it may still take, in a field at the end of its status. A gateway shares the lesser of that and its own room among users and projects. A topic counts against whoever first asked for it, for history too.

**Not chosen.** Sending a project with each watch would have made the replica keep it for every topic, and would not have told users apart.

**Limit.** The replica's word is up to 100 ms old. Several gateways that take a tenth of its room within that time can each use up their own share, and a quiet project on one of those is then refused. Old gateways are shared among, but do not share.

**Tests.** `GatewayRoomTest`, `TopicRoomTest`.

**Cost.** One gateway alone gets 89% of a replica's room, and one user on it 80%.
