# A restore undoes a finished narrowing

Open.

**Found by** a model that was trying to break the spreading of orders, on real processes. It showed in 2 of 2 runs, and its control passed.

**How it showed.** Sydney was taken off a home's list. The home was then restored from after that order, and Lisbon and Sydney from before it. Those two started 15 s sooner. Sydney got new events through Lisbon, though every file barred it. 0.6.0 passes.

**Cause, by reading.** Since cd016a80 a copy drops its stamps, so that a drill's orders do not spread. At equal stamps, the home's record bars nobody. That change stays, since without it one drill's folder deletes a cluster's events.

**Test.** The one marked `restore-undoes-a-narrowing` in `OrderedListsTest`.

**Fix.** None has been tried. [Settings in the log](../settings-in-the-log.md) would replace these rules.
