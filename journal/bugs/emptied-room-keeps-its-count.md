# A large room that emptied during an election counted those who had left

**Found by** a model testing the fixes to presence and limits, which had caused it. After 195 of 200 members left, the rest saw a count of 91 for 29 s.

**Cause.** A new leader goes on counting those whom it has not heard of, and a sender kept only 50 leaves for a room.

**Fix.** A sender keeps every leave, and sends them 50 at a time, one note straight after another.

**Test.** `TabVersionsTest.aLargeRoomThatEmptiesDuringAnElectionCountsNobodyWhoLeft`.

**Cost.** More notes when a crowd leaves. Each leave counts against its user and its project.
