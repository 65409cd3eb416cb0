# A process that had just started served a revoked token

Neither case was released.

**A rebuilt region.** It waited to hear a second home, unless all the others were cut off. But a home that has never been heard is reported as cut off, so the wait ended at once. The simulator showed revoked tokens in use for 0.6 s. A cut is now believed only after 5 s. `RevokingTest.aHomeThatIsRebuiltOnEmptyDisksRevivesNoToken` holds that.

**A replica that was down during the revocation.** It took a home as known once its own disk could answer for the home's topics. Until it caught up, the token could read, and could publish to the very home that had revoked it. A test on real processes found this. The simulator's invariant allowed it, since the lag was unknown.

A home is now known only once the process has caught up to its own start. Refusing for ever would stop a region that restarts during a cut from serving what it has. So after 10 s, a known lag or a cut is enough. `RevokingTest.aReplicaThatWasDownDuringARevocationNeverServesTheToken` holds that.

A gateway that stays up while its only replica restarts has not itself started. It still passes the token until that replica has caught up, as after any cut. That was one or two requests of each kind, at about 15 a second.
