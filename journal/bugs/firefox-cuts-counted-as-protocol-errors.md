# In Firefox, three reset connections took a tab off its roster

**Found by** a model testing [the fix for broken sockets](compression-cost-clients-their-events.md), which had caused it.

**How it showed.** A page was replaying a backlog over a slow link, and its connection was reset three times. It moved to event streams, which carry no presence, so its state was seen 18 to 48 s later.

**Cause.** The client took every `error` event for a protocol error. Firefox also fires one for a TCP reset.

**Fix.** The three errors must leave the same topics behind, at the same cursors. A frame that cannot pass stops every socket at one place, and a poor network does not. Asking only whether a socket brought any event was passed over, since one busy topic would hide another that is stuck.

**Test.** `nor do such errors during a replay that each socket takes further`, in `fallback.test.ts`.

**Cost.** The move to streams can take more sockets while another topic is still replaying. Three resets with no progress between them, as within one large event, still look like a bad frame in Firefox.
