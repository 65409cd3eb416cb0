# A dead voter counted as having room

**Found by** a model reviewing the code for known kinds of mistake.

**How it showed.** One replica of three was dead, and another had a small disk. A burst got no 429, filled that disk to its last byte, and the home stopped.

**Cause.** The leader took each voter's room from its last acknowledgement, however old, and "plenty" for one that it had never heard. The same question, whether a voter can be counted on, had two more answers: "it is in step" for `/stopz`, and "it answers" for `members remove`. A hung or full disk passes both.

**Fix.** `Membership.isStoring` is the one test: confirmed, answering, not full, and at most 2 s behind in syncing. Spares and removals use it. A home's room is that of the best majority among the voters that sync.

**A wrong guess.** Counting silent voters as full is shorter, but a home that has lost its majority would then say "disks are full". They are left out of the count instead.

**Test.** `StoringTest`, and two mutants.

**Cost.** With one replica down, a short or full disk on either of the others now refuses publishes. While most of a region's disks are full, `members remove` refuses; `members add` still works.
