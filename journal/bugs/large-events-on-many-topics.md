# Large events on many topics filled a replica's network

**Found by** a model. Its test was marked in cf5984ec.

**How it showed.** A replica paced each topic's large events, but not many topics together. They could fill its network, so that pages heard nothing and reconnected. No event was lost.

**Fix.** All topics and threads share [one window](../room-for-peers.md).

**Test.** `ManyBroadcastsTest`.
