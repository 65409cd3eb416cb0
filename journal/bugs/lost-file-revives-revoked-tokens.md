# Revoked tokens worked again when one lane lost its history

**Found by** a model that was testing the operator's tools. It revoked 64 users in a cluster of one replica, and restarted it without one lane's oldest segment. Seven tokens worked again.

**Cause.** A home was dated by the lanes of its three followed topics. A revocation lies in whichever lane its digest falls in, and a lookup ignored that lane's epoch.

**Fix.** A home is as new as the newest lane that has answered a lookup. An older token then needs an older home, or is void.

**Test.** `RevokingTest.anOnlyHomeThatLosesOneLaneRevivesNoToken`, for each of eight lanes.

**Cost.** In an only home, good tokens from before the loss become void too. Each thread finds that out at its first lookup in that lane, so such a token may work for a while yet.
