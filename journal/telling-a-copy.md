# Telling a copy from the original

## The problem

A recovery takes the newest log that is left. If every disk went back, that log is old, and nothing in
it says so: the home gave numbers out again under its old epoch, and an old cursor skipped events.
With another region that knew better, it still acknowledged 142 to 1,543 publishes first. One folder
that was copied back together with its marker voted at once, and lost 903 acknowledged events.

Changing the epoch at every recovery would be safe, but would reset every viewer after each power cut.
So a replica has to know three cases apart: restarted, rebooted, and **suspect**.

## What shows a copy

These were reasoned through, and only the last was built.

| Sign | Misses | Wrongly catches |
|---|---|---|
| The inode | A restore into an emptied folder, where ext4 hands the same numbers out again | |
| A change time later than the modification time | A plain `cp` | `chown`, and so Kubernetes' `fsGroup` |
| The birth time of the log's files | `cp` over the folder, which keeps each file | Every start where there is no birth time, since Java then gives the modification time |
| The birth time of a file that never changes | The same, and `rsync`, which leaves it alone | |
| **An empty file named for its own birth and inode, replaced every 10 s** | A block snapshot; a backup under 10 s old that is written over the folder | |

Replacing the stamp is what makes the tool irrelevant: any older backup brings back a name that is
gone, so the file is born again. The verdict goes into the hard state before the stamp is renewed, or
one reboot would clear a copy's name.

## A reverted machine

Memory goes back too, so only the wall clock shows it, by leaping ahead of uptime. We first meant to
compare Java's wall clock with `/proc/uptime`. Two readings can straddle a pause, and a library that
shifts one process's clock would pass for a revert. The kernel's `btime` is that difference in one
reading.

A real step of the clock looks the same. Treating a leap as a mere reboot would never reset anybody
needlessly, but a whole home that was reverted would skip events silently. We chose the reset. It takes
a leap of over 10 s on most of a home at once, and a step in the first 5 minutes after booting is
excused, since machines that boot together also set their clocks together.

## Asking the other regions

Over the longest link a handshake and an answer take about 2 s. Asking only once all replicas are back
would add that to every recovery, so each replica asks as soon as it finds no leader. A region that
still holds a dead epoch further than ours counts against us too, since it could as well be a later
one. That can cost a second reset soon after a loss; the other choice can cost a silent gap.

## What we got wrong

The simulator's model of a restored disk was a rebooted one with old contents, and its judge was
switched off once most disks went back. It could not see the bug. With real files in it, it found two
ways to stall after a loss: a recovered leader stepped down while the others copied its log, and a
replica with another history, further behind than the leader's memory, was never told so.

It also found that terms go back with the disks. One disk from the lost history then had the highest
term, won the next recovery, and stalled the lane. A fixed jump fails at the second loss, and nothing
that survives a loss counts upwards except the wall clock. So a recovery's term is at least that. A
wrong clock only takes this protection away.

We also assumed that a reverted machine's wall clock gets stepped. With chrony's usual `makestep 1 3`
it is only slewed, so it never leaps. A hypervisor's hardware clock follows the host, so the later of
the two clocks now counts, read once a second. That was tested on files in the kernel's formats, and
not on a real hypervisor.
