# Large events on many topics fill a replica's network (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A replica paces each topic's large events, but not many topics together. They can fill its network, so that pages hear nothing and reconnect. No event is lost.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `ManyBroadcastsTest`.
