# A stated life

## The problem

[The first fence](fencing-a-replaced-home.md) worked out which life of a home was the real one, from sightings, addresses and silences. Testers, which are models, then wrote twelve scripts against it on real processes. Six lost acknowledged events, and six stopped a sound machine or home.

Two of them showed that no mend would do. A folder that was moved to another disk needed its memory of replaced homes believed. A folder from a drill needed the same memory doubted. The folders look the same.

## Options

| Option | Verdict |
|---|---|
| Mend each case | Three rounds of that had added heirs, places, standing aside, taking back and renewal, in 1,172 lines. Each closed a case and opened another |
| Commit the order in the other regions' logs | By reading: it misses a region that is away, and goes back with a restore |
| The config file numbers each home's life | Chosen. The operator knows the fact, and already gives every process a new file |

[The design](../design/fence.md) has the rules. The package lost `FenceMemory`, `Sighting`, `Place` and `Footing`, the dial-backs, and the silence timers, but for [one that serves logs of 0.8.0](bugs/upgrade-forgets-a-replacement.md).

## Must one wrong file stop a home?

The first draft believed any file that a dialled replica had. One replica that restarted on a wrongly raised file would have fenced a sound home.

| Option | Verdict |
|---|---|
| Accept that | No event is lost, but the cure resets every viewer of the home |
| Most of a region's files must agree | A replica has a link to only one neighbour, and a region of one is its own majority |
| A file counts unless another contradicts it within 3 s | A timer, and a restart during a cut passes it |
| A number that has not begun only pauses the home | Standing aside again, and a file that is rolled back would lift the pause |
| Two sources must agree | Chosen: the file, and another replica's file or a copy of the log |

Two sources alone would leave a region of one, with an empty disk, unable to fence while the new home is down. So one file also fences a home of whose machines it lists none. Such a file differs from the right one in more than a digit: it is the file of a real replacement.

What is left cannot be avoided. Two machines on a wrongly raised file, or one on a standby site's file, look just like the first steps of the guide. They stop the home, and cost no event.

## Other changes to the first draft

| It said | Why not | Now |
|---|---|---|
| Confirm by equal peer addresses | Regions may reach each other's peer ports through proxies, so such a home would never form | The peer or the admin address, of each replica by itself |
| `--unconfirmed` counts as confirmed | A home that began so and was given up would take the publishes meant for a later one of the same number. 0.8.0 got that right | It may begin, but other regions refuse it until one confirms it |
| A folder takes its number only at the start | The command prints the missing line after the new machines have started, so each would have needed a restart | An empty replica takes it while it runs |
| Refuse life 1 only if the home may have formed before | A home that no other region copies always looks new, and would have been replaced with no fence | Every `--accept-loss` needs a raised number |
| `life` is one file | Damage to one small file would stop a replica that 0.8.0 restarts | Two copies |
| Freeze only 0.8.0's ended tenures | A replacement that it had given up would pass for life 1 after the upgrade | Its heirs are frozen too |

## What it costs

- Operators add one line to replace a home. A restore onto new machines needs it too, and nothing enforces that.
- A new region that forms while another is away needs `--accept-loss --unconfirmed`.
- A home that a region hears working must be stopped before it is replaced.
- `lantern status` no longer lists silent old machines.
- A fenced folder tells its neighbours only what it has heard since it started, since a drill's folder would look the same. Under 0.8.0 it stopped old neighbours that had reached no region.
- One disk of a new home that goes back to before the order stays fenced until it is marked or emptied. Under 0.8.0 it joined again by itself.
- A replaced home that is emptied, or restored from an earlier life, waits while only a region with a stale file is in reach.
- Greetings, tunnels' credentials, the fence's message and a lane's configuration each gain trailing fields, which 0.8.0 skips.

## Three choices that were taken back

The design first left three cases in which 0.8.0 did better. Each seemed a choice between losing events and stopping a sound home. Each needed one more stated fact instead.

| Case | The fact |
|---|---|
| [A region restarts on the old file](bugs/stale-restart-forgets-the-fence.md) | Most of its folders record the life, at their own addresses |
| [Two sites share a number](bugs/two-sites-share-a-life.md) | The epoch in which a region hears the machines that it lists |
| [An unconfirmed home is given up](bugs/unconfirmed-home-serves-on.md) | The same |

## What no design can fix

Each of these looks, from every process that takes part, like a sound history. A second reader, which is a model, refuted two further claims, which are now in the next section.

| Case | Why |
|---|---|
| An old home serves until it reaches a region that knows, and [a cluster of one region](bugs/unfenced-home-serves-on.md) has none | It sees a cut, through which it must serve |
| Old machines of 0.7.0 are refused, but not stopped | That release has no message that stops it |
| [A region](bugs/stale-region-feeds-the-old-home.md) with the old file, no copy of the new life and no peer that knows takes the old machines for the home | Nothing that it holds or hears has changed |
| The same, if its file is new, but the old machines are back at the listed addresses with their old file. It refuses them, and does not stop them | That is one machine on a wrongly raised file |

## What is left by choice

| Case | The other choice, and its price |
|---|---|
| A restore, or `serve --form`, under an unraised number stops the former machines only if [it has other addresses](bugs/unfenced-home-serves-on.md) | A marked folder could refuse an unraised number. Every restore in place would then need a new file in every region |
| For a home that 0.8.0 replaced, a folder from a drill of that release can still fence it, unless the folder was copied or is suspect, and the home answers | That record has no second source. Raising the number and marking the folders cures it |
