# A region that missed the replacement passes publishes to the old home

**Open.** Its name is `stale-region-feeds-the-old-home`. By reading, 0.8.0 has it too.

**Found by** reading, and shown in the simulator.

**How it shows.** A region lacks the new file, and is cut off from every process that has it. The old machines return on its side of the cut. They store its publishes, which are lost.

**Why no fix is possible.** Take the same cut with no replacement. The region and the old machines have the same folders and files, and get the same messages. There the home must take publishes, since it needs only its own majority. So a fix must forbid one of the two histories.

| Option | What it forbids |
|---|---|
| A home stops when it hears no majority of regions | Serving through a cut, which is promised |
| A replacement waits until every region has its file | Replacing a home while a second region is away. Release 0.8.0 allows that, and an option to go on would bring the case back |
| A region passes no publish while it misses a third | Publishing between two sound regions whenever another is down |

The loss ends when any replica on that side dials one that knows: `ReplacedHomeTest.aRegionThatMissedTheFileIsToldByAnother`.

**Test.** `UnfencedHomeTest.aRegionThatMissedTheReplacementPassesThemNoPublish`, which is marked.
