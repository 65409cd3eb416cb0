# A cursor of a home's new epoch was reset into the dead one

**Found by** a model testing the core.

**How it showed.** Lisbon was restored while its link to Sydney was cut, or had 600 ms of delay. A viewer took a cursor of the new epoch to Sydney. It was reset into the dead epoch, and then again into the new one, and never got an event that was seconds old. History answered 410. 0.4.0 does the same.

**Cause.** Any other epoch was reset at once. Only a cursor that was ahead within the epoch waited until the replica had heard the home.

**Fix.** A cursor whose epoch has a later date than the replica's waits in the same way. A replica that is cut off answers `not_ready`, as does one that is still unsure after 5 s, or 2 s for history.

**Considered.** Waiting for every other epoch needs no dates, but would delay each reset after a restore, and withhold it in a region that is cut off.

**Cost.** Another topic's cursor decodes to a random date, mostly a later one. Its reset now comes after half a second and the region's lag, and not while the home is unheard.

**What is left.** An epoch that was drawn under a clock that was behind, or by 0.4.0, does not look later. Its cursors are still reset by a replica that has yet to hear of it. The manual [leaves the clocks to the operator](unranked-epoch-resets-twice.md).

**Test.** Four cases in `DeliveryTest`, from `aCursorOfALaterEpochWaitsForALaggingReplica` on, and `HttpTest#historyIsNotReadyForALaterEpochWhileItsHomeIsUnheard`.
