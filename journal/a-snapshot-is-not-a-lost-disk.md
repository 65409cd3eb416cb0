# A snapshot is not a lost disk

## The problem

A voter that was away for longer than retention installs a snapshot in place of its log. We treated
that as losing its disk: it drew a new incarnation and was suspect. So with one replica killed, the
two healthy ones refused every publish, and with one real disk lost, two of three were suspect and
every viewer was reset.

Four simulator seeds showed the needless epoch, in tens of thousands. Two were this. The other two
were a restored folder whose stamp could not be replaced, because its syncs were failing. It joined all the
same, and its next start took it for a copy again.

## Options

| Option | Why not |
|---|---|
| Keep the vote through the install, as Raft does | Raft's snapshot is atomic. Our log and the topics' numbers reach the disk at different times, and a crash between them loses both |
| Make the install atomic | The write-ahead log and the index would have to commit together, and the old checkpoint be kept until then |
| Store the last position that was dropped, and vote only for logs past it | It would cover a damaged index too, but needs a new disk format, and a way out when no such log is left |
| **Sync a mark, superseded, before the install** | Chosen. It is one more value of the join token, so the format stays |

Only the last was built. The mark rests on one fact: the snapshot's first entry committed without this
replica, so a majority of the others hold all that it ever acknowledged. If it does hold that entry,
uncommitted, the fact is not known, so it keeps its log and only commits.

Taking the old token back needed no new code. The snapshot carries the configuration, which still
names this incarnation, and a replica already takes the token that a committed configuration gives it.

We first meant to let a replica that crashed in between keep its vote with an empty log. That is safe
while the voters stay the same. Across two changes of voters it could elect a candidate from before
both, so it joins again instead. It is not suspect, so it cannot change the epoch.

For the stamp, the write-ahead log now reports no sync until the stamp has been replaced.

## A sharper check

The judge saw these only when a second fault came within seconds. It now fails as soon as any replica
with a sound disk is suspect.
