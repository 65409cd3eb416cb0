# In a browser, the publisher said "not stored" of a stored event

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** The replica in use was killed while another was down. Events failed with `home_unreachable`, and were in the history later.

**Cause.** When a reused connection closes with no answer, Chromium sends the POST again, perhaps to another replica. `fetch` shows only the second answer, which was a true 503.

**Fix.** A page can neither forbid nor see the resend. So outside Node, every refusal leaves the event in doubt, unless it finds fault with the request itself. The refusal is kept as the error's `cause`. `unknown_home` and `forbidden` count as such faults, which assumes that both replicas have the same config file.

Both publishers also believed any 4xx with a JSON `error`, such as a proxy's 408. They now believe only the statuses that a replica gives.

**Tests.** "in a browser, which may have sent it twice" and "a proxy's timeout is no refusal" in `publisher-doubt.test.ts`. The console's test expected "Not saved: no home", which was this bug's answer, and now expects "May not be saved: no home".

**Cost.** Outside Node, an outage, an overload, a bad token and a `seq` that is too high end in `outcome_unknown`, and all but the last [wait](../requests-that-arrive-late.md) 14 s first.
