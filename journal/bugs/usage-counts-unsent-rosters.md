# Usage counted rosters that were never sent

**Found by** a model testing tokens and presence. Twenty members were sent one roster each, and `delivered` was 40.

**Cause.** A session counted each value of a roster's watch before presence decided whether to send it.

**Fix.** A watch asks its connection first, and counts only what that will send.

**Tests.** `MembersTest.usageCountsTheRostersThatWereSent`.

**Cost.** One call for each value of a watch. Subscriptions' events do not pass it.
