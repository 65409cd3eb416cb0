# A board that moved to another home stayed `live` on its old topic

**Found by** a model that tried faults which users of similar systems have reported.

**How it showed.** A board's `topic` was changed, as the manual advises before a region is removed. The backend loaded boards by id. An open page got the reset, loaded the new topic's snapshot, and followed the old topic from that number. It was `live`, and missed every later edit.

**Cause.** Nothing said which topic a snapshot's `seq` counts.

**Fix.** `lantern_generation` names the board's topic, and any other snapshot may do so with `ofTopic`. A snapshot of another topic is a failed load, whose error gives the new name.

**Options.** The page could follow the new topic by itself. But its token may not cover that, and a backend that returns the wrong board looks the same. The field is not called `topic`, since an application's snapshot may already have one that means something else.

**Tests.** "a page whose board has moved" in `outbox-recipe.test.ts`, and the last three in `checksum.test.ts`.

**What is left.** A page with the client of 0.5.0 does not look.

## Rows left in a removed region

A board that is moved or deleted leaves a reset for its old topic. If that home was gone, the row could never be sent, and the relay stayed unready.

The relay now drops the rows of a topic that a board has left, if the cluster does not list its home. One replica's list can be out of date, so it waits until no relay has stored a heartbeat there for 15 s. It also makes that home start a generation if it ever returns. A board that still exists keeps its rows, since those are edits that no page has seen.

**Test.** `outbox-lag.test.ts`, its last case.
