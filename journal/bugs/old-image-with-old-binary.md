# Gateways still moved to an old image that holds 0.4.0

**Found by** a model attacking [the fix for old images](gateway-takes-old-image.md). With 0.4.0 on the image, 624 and 816 of 2,880 events that gateways acknowledged were lost.

**Cause.** A replica of 0.4.0 says nothing of its voters, and takes no roll call. It sends a gateway the same as a sound replica that is yet to be upgraded, or has gone back.

**Fix.** One such replica cannot be told from a sound one, but it can be counted. A gateway takes it only if most of the region, or of the column's keepers, ran 0.4.0 when it last heard each. No message changes. On real processes 0 of 2,880 were then lost.

| Also considered | What stands in the way |
|---|---|
| Refuse such a replica once any has named its voters | Gateways would lose their region when it goes back to 0.4.0 |
| Refuse it while one that names them is ready | During an upgrade every gateway would crowd onto the first new replica, with no spare |
| Use it only if a new replica says that it hears it, or none is ready | This was the favourite. But it takes the image whenever the real replicas are out of reach, and so does a gateway that has just started and dials it first |
| Count only the region as a whole | A column that is upgraded last could take no new gateways |

**Cost,** all of it while replicas of 0.4.0 run. From the middle of an upgrade on, gateways that move go to the upgraded half. A gateway that starts must first hear most of the replicas, at four a second, and serves nothing while it cannot. In a region of two, one old replica is never enough: a model that took such a region back to 0.4.0 saw its gateway refuse 104 publishes while the other restarted. Taking the gateways back first avoids that. By reading, a half-upgraded column that loses all its upgraded keepers takes no new links either.

**What is left** is `old-image-beside-old-replicas`: the image still passes if, with it, most of the region runs 0.4.0. Where all do, no fix is possible, since that release tells a gateway nothing. In between, an upgraded replica could name the neighbours that it hears. That was not built. The image also acknowledges its own clients, which only its own code could stop.

**Later.** Processes of 0.4.0 are refused, so no gateway moves to such an image. An image of a later release still acknowledged its own clients' publishes until the first roll call reached it. Now a sole voter that has rebooted waits 1.5 s before it stands. `FormationTest#anImageFromBeforeItsRegionGrewAcknowledgesNothing` and `forming.test.ts` show that. An image that no roll call reaches gets the same inputs as a region of one that has rebooted, so that case is [left to the user](../../docs/left-to-you.md#in-operations).

**Test.** `ReleasesTest#aReplicaOf040ThatAnswersIsHungUpOn`. The counting rule and its tests in `VettingTest` were deleted.
