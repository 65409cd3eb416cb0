# A replica that was down while a list widened refused a listed region's publishes

**Found by** a model that was testing residency and changes of the config, on real processes.

**How it showed.** It came back while another listed region was cut off. Publishes from the newly listed region that landed on it got 503 for as long as the cut lasted.

**Cause.** It would widen its list only once every region concerned had answered, though its neighbours had the wider list in force.

**Fix.** [Orders now stamp what they change](tied-counts-hide-an-order.md), so one neighbour's answer is enough. [What is in force](../../design/settings.md) has the rules.

**Test.** `OrderedListsTest.aReplicaThatMissedAnOrderToWidenLearnsItFromItsNeighbours`.

**Cost.** [Widening needs an order](last-objection-is-outrun.md).
