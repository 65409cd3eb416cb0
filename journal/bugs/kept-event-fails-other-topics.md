# One event with `keep` failed a publisher's other topics, until the feature level rose

**Found by** a model testing the libraries, on a new cluster of which one replica had yet to start.

**How it showed.** A program submitted one event with `keep`, and plain events on 20 other topics. Those were retried for the whole timeout, and never stored.

**Cause.** A replica answered every event of a request with `not_ready` if one needed the new level, and so did a gateway whose replica ran 0.5.0. The libraries take that for a passing failure, and sent the same events together again. A topic whose home has a residency list did the same to other homes' topics.

**Fix.** Only the topics of such events are refused, each with all its events in the request. The rest go on.

**Test.** `OwnersTest#anEventThatIsRefusedUntilThenFailsOnlyItsOwnTopic` and `OlderReplicaTest#anEventThatIsToBeKeptFailsOnlyItsOwnTopic`. The stand-in server of the conformance test had the old answer built in, so no fix in the server could pass it. It now answers as a replica does.

**Cost.** None once the level has risen. A process of 0.6.0 still refuses the whole request.
