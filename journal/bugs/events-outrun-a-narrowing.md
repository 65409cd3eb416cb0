# Events reached a barred region before the order did

**Found by** a model that was testing residency. Two replicas that had both missed a narrowing passed events between them, until one had asked a third.

**Cause.** Orders spread by questions every 2 s, and events by the relay.

**Fix.** A sender goes by [the list in its own copy of the lane](../settings-in-the-log.md). It ends a barred region's feed, snapshot or repair before it sends anything past the narrowing.

**Tests.** `OrderedListsTest.noEventPassesBetweenTwoReplicasThatHaveYetToLearnOfTheOrder`, and `SettingsJudge` after every simulated turn.

**Cost.** One look at the newest configuration each time that a lane grows.
