# Gateways still move to an old image that holds 0.4.0 (open)

**Found by** a model attacking [the fix for old images](gateway-takes-old-image.md). With 0.4.0 on the image, 624 and 816 of 2,880 events that gateways acknowledged were lost.

**Cause.** A replica of 0.4.0 says nothing of its voters, and takes no roll call. It sends a gateway the same as a sound replica that is yet to be upgraded, or has gone back.

**Considered,** but not built:

| Idea | What stands in the way |
|---|---|
| Refuse such a replica once any has named its voters | Gateways would lose their region when it goes back to 0.4.0 |
| Refuse it while one that names them is ready | During an upgrade every gateway would crowd onto the first new replica, with no spare |
| Use it only if a new replica says that it hears it, or none is ready | This looks sound. Statuses would have to name neighbours, and it needs a sweep of mixed clusters |

**Test.** `VettingTest#aGatewayThatHearsTheRegionDoesNotTakeAMachineThatSaysNothingOfIt`, marked as a known bug.
