# A full project froze the other projects' rosters

**Found by** a model testing tokens and presence. While newcomers kept retrying the rooms of a project that had used its share, a member who left 32 rooms of another project was still listed in 13 to 16 of them a minute later.

**Cause.** The leader stops at a note's first refused part. The sender put out that project's newcomers, and then waited 250 ms, in which more joined. So each note was refused at its first part.

**Fix.** After a refusal the sender sends the rest at once, in the same turn, without the newcomers of any project that has been refused since its last whole note. An outcome for each part was the first idea. It needs a new answer, while this also works with a leader of 0.6.0.

A related mistake was found by reading: after an election every member counted as a newcomer, so a full project lost some. A part now says whether it has any.

**Tests.** `RosterPromisesTest.aLeaveShowsWhileNewcomersKeepTryingARoomOfAFullProject` and `TabVersionsTest.anElectionPutsNobodyOutOfAFullProject`.

**Cost.** One more note for each refusal. After an election a project can be past its share, though not past the leader's memory for rooms.
