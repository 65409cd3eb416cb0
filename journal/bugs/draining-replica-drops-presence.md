# A draining process passed on no leaves

**Found by** a model testing tokens and presence. Members who left 11 s into a drain stayed listed for 31 s.

**Cause.** Presence stopped when the port stopped taking publishes, at half of the drain, though connections were served until its end.

**Fix.** Presence runs until the port has drained.

**Tests.** `MembersTest.aLeaveInTheSecondHalfOfADrainReachesTheLeader`.

**Cost.** A process that has members takes 0.6 s longer to stop.
