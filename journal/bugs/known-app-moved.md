# Open pages miss that the application has left the relays behind

**Found by** a model testing pages and the outbox.

**How it showed.** A standby was promoted and the application moved to it. The relay stayed with the old primary, and open pages were `live` and wrong with no end.

**Cause.** The old database still works, so all that reaches an open page is consistent. Only the application's backend knows, and only a load asks it.

**Tried, and undone.** A `live` page loaded its snapshot again every 5 to 10 minutes. On real processes that ended the wrong page after 302 s. But a model attacking it showed the price: while only the snapshot server failed, pages that had been right froze in `catching_up`.

**Fix, for a promotion.** That leaves two signs on the old primary: a standby stops streaming, and then the edits stop. When a relay has seen both for 10 s, it starts a generation, which pages of 0.4.0 obey too. The application may move later, so it does that again each time the standby has been away three times as long, for an hour (`Standbys`). While anyone edits, nothing reloads.

**Tests.** "moves to a promoted standby" in `outbox-moves.test.ts`, and `StandbysTest`.

**Cost.** A standby that is down for an hour starts up to six generations, if edits pause for 10 s. So does one [with no slot that reconnects](replaced-standby-hides-promotion.md). If it also serves the snapshots, those pages say `catching_up` and show no edits until it is back. Each relay makes two more small queries a second.

**Fix, for any move.** The backend sends [a pulse](../pulse-and-checksum.md) to the database that it uses. The manual's recipe and the example do.

**Fix, for an application with no pulse.** Up to 0.7.0 the first pulse turned the check on, so the default was unsafe. Now no pulse counts as a stopped pulse: pages say `lagging`, events flow, and the relay names the cure. `--no-pulse` waives it. The waiver is a flag, and no longer a row's absence, since a restore can remove a row. The price is an upgrade step, and up to 8 s of `lagging` when the very first relay starts, because the backend's call fails until that relay has made the function.

**What that uncovered.** A dump of `public` alone brings back `lantern_pulse` with its old owner, and a relay of another role then makes a table that this owner may not write. Every pulse failed, which used to leave the check off and now kept pages `lagging`. The relay now grants that owner the table, if it may update `boards`. The failure was first taken for a test's limit that was too short; with twice the limit it failed again. The last test in `outbox-moves.test.ts` covers it.

**Tests.** The two on a move in `outbox-blind-spots.test.ts`, and those on the pulse in `outbox-recipe.test.ts`.

## Why nothing can do without the pulse

A move to a dump, a disk's copy, a logical subscriber or a standby's standby leaves no sign. Nor does a promotion while no relay runs.

Take two runs. In one the application moves, and edits elsewhere. In the other its users go home. The old database, the relays, Lantern and the page get the same inputs in both, so they act alike. To stop being `live` within some time in the first, a page must call `load` that often in the second, when nothing is wrong. And `load` is not harmless:

| Idea | Why not |
|---|---|
| Go on with events if that load fails | `load` shows its snapshot by itself. The manual's own sample empties the board when the answer is an error's JSON, so events would go onto a wrong board |
| Let a few pages ask for all | A page may only subscribe, so it cannot tell the others |
| Reload when a busy database falls silent | That is also how an outage of the application looks, and every page would call it as it came back |
| Have a database that no relay has reached refuse edits | Each failover would stop the application until a relay came, and pages would still show the edits that it lost |

A fix in the page would need a way to ask the backend that changes nothing on the page. `useBoard` has one, since its `load` only returns a board. It would still cost 4,400 loads a second for 2 million pages, to be wrong for up to ten minutes, and was not built.
