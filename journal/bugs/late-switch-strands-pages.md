# A page that loaded just before a late switch of database lagged for good

**Found by** the model that fixed [a restore under another name](restore-under-new-name-strands-pages.md), as what that left.

**How it showed.** Relays began on a restored database with a new name. A page then loaded from the old one. When the application switched and the old relays stopped, it said `lagging` until it was opened again.

**Cause.** It reloaded only for a name that was younger than its snapshot. An older one looks like a neighbouring database's.

**Fix.** An older name counts too, after a wait of one to two times the silence that the snapshot reported, taken as 20 to 150 s. So the waits grow through an outage, with nothing kept between loads. The page is not `live` and gets no events meanwhile, so a load that fails freezes nothing.

**Tests.** "a page that loaded from the old database" in `outbox-moves.test.ts`, and "and for an older one" in `heartbeat.test.ts`.

**Cost.** Where two databases share a home and one's relays stop, its pages reload now and then: in the end every 3 to 5 minutes.
