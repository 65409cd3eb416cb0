# `status` blamed capacity for a damaged lane in a home of one

**Found by** a model testing damaged disks.

**How it showed.** One byte of an event rotted while a home's only replica was stopped. That lane stayed stopped, as it must with no other copy. But `lantern status` said "catching up with the leader" and "past its capacity", and only the log named the damage.

**Cause.** A lane had a trouble only while it had no leader. Publishes that wait too long for a lane are refused as `overloaded`, which is counted under `capacity`.

**Fix.** Damage that keeps a lane from starting, with no neighbour to repair it, is that lane's trouble, so `/readyz` and `status` name it. `status` no longer blames a home's capacity through one of its replicas that cannot publish.

**Left.** The publisher's 429 still says that the home is offered more than it can store. No fix was tried; `LoneDamageTest` has it, marked.

**Tests.** `LoneDamageTest`, and `StatusScreenTest.doesNotBlameCapacityForALaneThatCannotPublish`.

**Cost.** While one lane has a trouble, that replica's real refusals for its own home are not shown.
