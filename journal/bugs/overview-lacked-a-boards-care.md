# `useFeed` hung on a load, outlived a sign-out, and reloaded in a crowd

**Found by** models testing browsers, and faults that users of similar systems have reported.

**How it showed.** One request that hung froze the overview, with no error. A user who signed out during a load kept the overview for 27 s. One board's reset made 80 pages load within a second. After a migration, when each board's first edit comes with a reset, the overview stood still between loads. A name that was no feed's threw in an effect, which blanks the page.

**Cause.** The hook had a small loop of its own, with no timeout. It heard of a closed client only through a subscription, and had none while it loaded. A board's reset is an event in a feed, so it has no `wait_ms`.

**Fix.** `OverviewFollower` uses the boards' `Loader`, and the client ends it as it ends them. It stays subscribed during a load, and holds up to 1 MiB. After a board's reset it waits up to 10 s at random, and goes on applying events, though not as `live`. A bad name is shown as an error. A reset of the whole feed keeps to its `wait_ms`.

**Wrong guess.** The first fix left out a reset board's events until the next load. After a migration that is nearly every event.

**Option passed over.** A `wait_ms` in the feed's event would spare small audiences the wait, but all viewers are sent the same bytes for an event.

**Tests.** `overview.test.ts`.

**Cost.** Even a lone page shows a reset or deleted board for up to 10 s, and says `catching_up`.
