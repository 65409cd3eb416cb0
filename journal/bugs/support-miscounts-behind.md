# Support's "behind" was wrong after a reset and during a cut

**Found by** a model that used the console in Chromium.

**How it showed.** A viewer of an outbox's board was "4.09T events" behind. During a cut, a viewer who lacked events was "0 behind", like one who had them all.

**Cause.** `behind` was the process's head less the viewer's cursor. A reset moves the head by any amount, and a process that is cut off has an old head.

**Fix.** `behind` is a count only if the process is `live`, the epochs match, and no jump of the head lies after the cursor. Otherwise it is `null`, which the console and `lantern who` call unknown. Such connections are listed first.

| Other fixes | Why not |
|---|---|
| Ask the home for its head | The home cannot be asked during a cut, which is when it matters |
| Read the log to count the events around a reset | A report would then wait for the disk, and that viewer is about to be reset anyway |
| Keep the number, and add a flag | A program that reads only `behind` would stay wrong |

**Cost.** A thread that was too busy to take every event also sees a jump, so its slow readers are unknown until they pass it. During an upgrade, a process of 0.7.0 gives its own viewers the old count, and reads `null` as 0.

**Tests.** `SessionReportTest`, and "a viewer's `behind`" in `support-doubts.test.ts`.
