# Ranking two histories

## The problem

Raft ranks logs by term. That is sound only while there is one history. A folder that runs apart from its region starts
another, with a term from the wall clock, so it looked newer than the real one, and everybody went over to it.

## Telling two histories apart

| Option | Why not |
|---|---|
| Refuse a leader that is no voter | A restored voter and a drill's copy are voters |
| Let no suspect win while most disks are sound | A folder that ran alone has confirmed itself, and a block snapshot is not suspect |
| Compare epochs | A drill on block snapshots keeps the epoch, and a replica that missed a new epoch is no stray |
| Ask the other side for the entry at one's own commit | It may be trimmed. Then a long drill looks like a neighbour that went on, and either guess loses data in some case |
| Keep a lineage in the configuration | Chosen |

Histories part only at a recovery or a new epoch. The configuration, which outlives trimming, keeps the position, term and
epoch of the entries on both sides of the last 16. Two logs have parted if their landmarks cannot lie on one line of rising
terms. A snapshot must also account for the epoch of the log that it replaces. Logs of the last release have no landmarks, but their newest committed entry serves
as one, which is enough for most strays.

The lineage follows the absences in a configuration's body. The last release skips it, and drops it when it writes a
configuration, which only makes the comparison less sharp. So the disk format's number stays.

## Who gives way

The first design let a replica vote for any rival once most of its voters had left it. Two block snapshots of a dead epoch
would then have erased the one current disk, which wins today. So a sound disk needs both a majority and a later term, and a
copy needs either. Empty disks and copies do not count as having left, since they prove nothing.

With the same voters on both sides, only one side can have a majority, so nobody need be stopped. With different voters both
could commit. Then a side goes on only if it has more voters than the other, or its loyal voters are most of the config file.

## Wrong turns

- Comparing the ends of the logs, and not what had committed, made rivals of every deposed leader.
- At first an epoch that no landmark explained made a rival at once. The last release changes epochs without one. A follower
  one commit behind then became its leader's rival, and the lane stopped. A snapshot that began in the earlier epoch was
  dropped and fetched again for ever. Epochs are now compared only when a snapshot is about to replace a log.

A model then attacked the first version, and found three holes:

- A voter that had been down since before a backup copied the drill's log from a stray, and so counted as having left. With
  no leader in sight, nothing is now copied across a recovery that the replica had no part in.
- A stray still fed an empty replica of another region. It now serves nobody.
- Neighbours of the last release send no lineage, so an upgraded replica of a dead epoch never saw them leave. A leader's own
  count of the voters that commit its entries is now proof too.

## What it cost

- A recovery needs every replica, so a stray that looks sound and has the later term stops it until an operator moves that
  folder aside. Before, the stray won.
- Two sound-looking disks of a dead epoch beside one current disk also wait for an operator. Before, the current one won.
- A stray of the same epoch may have given out the region's cursors, so meeting one changes the epoch.
- One small message to each neighbour for each lane, on each new link, term or configuration.
- A folder whose history only extends the region's, because the region stood still meanwhile, is still taken for the newest
  log. It lacks nothing that was known to be committed.
