# A restore undid `members add`, and `/votez` hid that

**Found by** a model testing the operator's tools.

**How it showed.** A home of one was backed up, grew to three, and was restored by the guide. All three gave 200 on `/votez`. With two killed, a publish got 200, and was lost with the third disk.

**Cause.** A recovery keeps the voters of the backup's time. `/votez` passed any replica that was no voter, so that a rollout would not wait for a newcomer. The guide had no step for the voters.

**Fix, in part.** `/votez` gives 503 on a replica that is not a voter, and names the command. The Helm chart asks with `?non_voter=ok`, so that a new pod still becomes Ready. The guide ends with `members add` and a clean `lantern status`.

**Still open.** Until the operator has done that, the backup's voters acknowledge alone. A recovery could make a voter of every listed replica, but it cannot tell those from one that the operator has yet to add, or is removing.

**Cost.** A script that waits on `/votez` at a replica that is not meant to vote needs the query.

**Test.** `AdminTest#aReplicaThatIsNoVoterDoesNotSayThatItVotes`. What is open has a marked test in `SharedFlawTest`.
