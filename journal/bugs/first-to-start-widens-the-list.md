# The first replica to start after an outage widened its home's list

**Found by** a model that was testing other testers' leads, on real processes.

**How it showed.** One replica of three had a stale file with no list. All three crashed, and it came back first. A barred region with the same file then served the home's events.

**Cause.** A replica's own region counted as having agreed to a wider list, even if no neighbour had answered.

**Fix.** [A list widens only on an order](last-objection-is-outrun.md). [What is in force](../../design/settings.md) has the rules.

**Test.** `OrderedListsTest.theFirstToStartAfterAnOutageWidensNothing`.

**Cost.** Widening a list, removing one, or putting a new region on one now needs `lantern config apply`.
