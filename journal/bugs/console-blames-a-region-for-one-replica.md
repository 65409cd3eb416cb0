# The console blamed a region for one replica

**Found by** a model trying the operator's tools.

**How it showed.** When one replica woke from a pause, the console said "sydney has no majority" and "sydney is cut off".

**Cause.** A region's state was that of its worst ready replica.

**Fix.** A region is `cut_off` only if all its ready replicas are. If they differ, it is `lagging`, with the worst lag.

**Cost.** None.

**Test.** `console-faults.test.ts`, and `console-views.test.ts` in Chromium.
