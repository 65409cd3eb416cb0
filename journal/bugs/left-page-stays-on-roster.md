# A user who followed a link away stayed listed for 10 minutes

**Found by** a model trying faults that users of similar systems have reported. Playwright turns the back/forward cache off, so no test had seen it.

**Cause.** Chromium keeps a cached page's socket open, and answers its pings. The page also kept its topics, which count against its token's limit.

**Fix.** The client closes its socket with 1000 on `pagehide`, and opens another on `pageshow`. It resumes from its cursors, and joins at once.

**Tests.** In `clients/test/presence.test.ts`, a Chromium with that cache on follows a link and comes back. `clients/typescript/test/presence.test.ts` has the leaving with a fake page.

**Cost.** A restored page says `connecting` until its new socket is open.
