# The advice was wrong for a second or two after a start

**Found by** a model trying the console as a new user.

**How it showed.** `/v1/cluster` was read every 150 ms while a replica of a dev cluster started. It said to start two replicas that were running, to check `peer_tls`, and to check a firewall. With a link's delay at 1,500 ms it said to look for a full link. A cap of 1 Mbit/s read "fits 0.5", with no word of what that leaves out.

**Cause.** A replica reports the peers that it lacks from its first moment, when it has had no time to dial them.

**Fix.** For a replica's first 5 s, whatever it cannot reach is reported as "has just started", and so is a home whose majority has. That is still a problem, so `status` exits 1. The advice on lag names a slow link too, and the tables of bottlenecks say what their rates count.

**Cost.** A real fault at a start is named 5 s later.

**Test.** `DiagnosisTest#whileReplicasAreStillDiallingNothingElseIsBlamed` and `#aHomeThatHasJustStartedIsNotBlamedOnTheNetwork`.
