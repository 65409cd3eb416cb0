# Replicas that were cut off during an order went on leaking

**Found by** a model that was testing residency and changes of the config, on real processes.

**How it showed.** Two machines missed a narrower file and its order. They came back without a restart, and still passed new events between them 30 s later.

**Cause.** A replica asked each region about missed orders only until it had answered once.

**Fix.** Every greeting has a digest of the sender's record, and a replica asks whoever greets it with a new one. A replica whose record changes also calls the others until they answer. An order no longer waits for a sound config file, either. [What is in force](../../design/settings.md) has the rules.

**Not chosen.** Asking every 2 s for ever would put TLS handshakes on every core thread, and steady traffic on thin links.

**What remains.** Two replicas that have both missed the order can pass events between them until a few seconds after one reaches a replica that has had it.

**Test.** `OrderedListsTest.replicasThatWereCutOffDuringAnOrderCarryItOutOnceTheyAreBack`, and the two cases after it.

**Cost.** Eight bytes in each greeting, and one mostly idle thread. After a start or a change, each replica opens one short connection to each neighbour, and to about five replicas of each other region.
