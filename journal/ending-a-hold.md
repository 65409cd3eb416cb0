# Ending a hold

## The problem

In one seed an event expired 0.6 s early. Two of five disks were full, and the leader counted them against
its three voters. The size of the error was luck. A shortage made the leader leave absent regions out of
`reachedThrough`, which never goes back, so one second of it condemned all that a cut-off region lacked.
And the one disk of a region of one ended every home's holds. The judge had missed these, because after
one excused shortage it never checked another region again.

## What changed

- The count is the region's, from the statuses that neighbours trade, which bulletins already used.
- A shortage must last 5 s. At 30 MB/s that is 150 MB of a margin of 4 GiB.
- It moves only `expiredThrough`, and only while it lasts. The price: a leader that has restarted within
  the window has no samples, and frees nothing until its own are a `retention` old.
- The judge excuses only the entries that were written in a shortage.

We kept "short" as the trigger, and did not wait for "full". A home with short disks refuses its heaviest
projects, so it might never fill, and would refuse them for all of `max_hold` to spare another region's viewers a reload.

## For each lane

With [columns](../design/relay.md#in-a-region-with-columns), a region can lose one lane and keep the rest. Absence by region would
have held that lane for ever. Three more cases came with that.

**Keepers report an event, and die before their takers have it.** The takers were live, and must not be reset.

| Option | |
|---|---|
| An absence holds from the position reported 2 s before it | The plan. But absence is noticed after 5 s, and by then `reachedThrough` has passed that position for good |
| Cap expiry at that position while the region is absent | The cap ends at the first report, before an empty column has refilled |
| A position counts only once the region has gone on reporting for 2 s | Chosen. Its age still counts from the first report, so nothing expires later |

`reachedThrough` is then 2 s old when written, so a new leader reads it back 1.5 s sooner. Otherwise a cursor could
outlive `retention` + 5 s after a restart. Entries that 0.2 wrote lack that age, and for them this uses up the 1.5 s of grace.

**Keepers that report and cannot store.** We first counted the keepers whose disks were full. A sweep then showed
a lane held for 40 s, with a `max_hold` of 6, by a keeper whose disk hung. The puller is the fittest keeper, so it
now says whether it can store the lane, and nobody counts.

A full disk may still store for a while. An absence then paired the time of the last report with room with a later
position, and events expired up to 3 s early, in 3 of about 1,000 seeds. 0.2 had the same fault.

**A column on the smaller side of a split** has no rival puller on its lanes. It is still fed, which costs no second
copy. But its reports count only if no lane hears a better side.

## Refilling a column

One keeper fetches the window, and can give the others no snapshot until it is whole. They used to give up on it after
3 s, count as level, and relieve it as soon as the work made it sick. The duty then changed hands every 2 s, and the
lane gained 3 entries in 4 s. Its status now says that it is refilling, and they wait.

## Two keepers that cannot hear each other

A replica that keeps no copy can name the puller, and cannot pass the lane on. One keeper could stand down, and its
own clients would be cut off though it has a path to the home. Both pull, which the fourth promise allows. Their parent
serves them in turn, and in `LostColumnTest` each stays within 1.5 s.
