# A restart put a file that lacked a voter in force

**Found by** a model that was reading how a changed file is taken up.

**Cause.** Only the logs say who votes, and a replica takes its file before it opens them.

**Fix.** In its first review, 2 s after the start, it puts back the voters that its record had and its file lacks. It then refuses the file as a running process does. While it does not hear their home, it also keeps the file's newcomers, since its log may be the stale one.

**Test.** `LiveConfigTest.aFileThatLacksAVoterIsStillRefusedAfterARestart`.

**Cost.** The file is in force for those 2 s, and for good if the process dies within them.
