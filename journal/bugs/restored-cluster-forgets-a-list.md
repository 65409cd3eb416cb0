# After a restore of every region, a barred region gets new events

**Found by** a model testing the guards. Both regions were restored from before an order that barred one of them, and started on the right file. The barred region served new events, in 3 runs of 3.

**Cause.** The order was in no log and no record any more, so the file's list counted as a pending change, and events flow while one is pending.

**Fix.** A lane's lineage states whether its epoch has ever changed. A replica that meets such an epoch sends nothing to a region that its own file bars at that moment, until the file admits the region or the log takes an order. Every sender does so, so no listed region passes the events on. Nothing is deleted without an order.

A tester then cut a listed region from the home, and its publishes went round through the barred one. A door that is cut off cannot know of the new epoch, so no detour now crosses a region that the sender's own file bars, restored or not.

**Not chosen.**

| Design | Why not |
|---|---|
| Any file that bars a region stops its feed | A typing mistake would cut a region off, and a pending change is promised to change nothing |
| Turn the file's list into a recalled bar on a restored folder | The region would delete its copy with no order, even if the narrowing was only pending |
| Compare the settings' version with the epoch's date | Two clocks |
| A mark in the log, set by a new epoch and cleared when the files agree | It would spare the first cost below, for a new field and a new kind of proposal |

**Tests.** In `LoggedSettingsTest`, `aRestoreOfEveryRegionSendsNothingToOneThatTheFilesBar` and `aNarrowingThatComesAfterARestoreStopsNothingUntilItIsOrdered`, with `norDoesAPublishGoRoundACutThroughThatRegion`, and a mutant.

**Cost.** In a home whose epoch has ever changed, a replica that restarts while a narrowing is pending stops feeding that region before the order. So do all of them if the epoch changes meanwhile. The region reports `cut_off`, and the home holds its events for `max_hold`. That breaks the promise that a pending change stops no feed, and is open as `pending-narrowing-cuts-a-region-off`. The fix stays, since a leak cannot be taken back. The mark in the log is the cure to build.

While any narrowing is pending, publishes have one detour fewer.

**What is left.** The barred region still takes its own clients' publishes until the order. A restore that also brings back the old config files leaves nothing that knows of the list.
