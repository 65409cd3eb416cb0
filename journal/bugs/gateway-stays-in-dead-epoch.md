# A gateway kept a dead epoch while the home was unheard

**Found by** a model comparing the design notes with the promises. A gateway learned an old epoch from a stale replica that had just restarted, and kept it beside replicas with the new one.

**Cause.** A gateway changed epoch only for a replica that had heard the home since its own began. A restarted replica cannot say when its epoch began, so that counted as just now.

**Fix.** A gateway says if it has never had a lag in its epoch. A replica whose epoch has [a later date](../dated-epochs.md) then takes it there. A gateway that has heard the home never goes by dates, so a wrong clock cannot move it.

**Cost.** One byte when such a gateway starts a lane. Two epochs from before this release have no dates, and behave as before.

**Test.** `RollbackTest.aGatewayLeavesADeadEpochThoughTheHomeIsUnheard`.
