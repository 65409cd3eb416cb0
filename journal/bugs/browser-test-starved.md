# The browser test was not `live` after a heal (not a bug of the product)

**Found by** two models, each running `browser.test.ts` on three cores beside other work. Sydney's page was not `live` 30 s after a heal.

**Cause.** Too few processors for nine replicas and five pages. On two cores of a busy machine it showed in each of three tries:

| When | Sydney's replica was behind by | Mumbai's, which is never cut |
|---|---|---|
| Before any fault | 0.9 to 2.5 s | 0.8 to 1.7 s |
| From 3 s after the heal | 1.2 to 1.6 s | 0.9 to 1.5 s |

So the backlog was gone in 3 s, and the page was right to say `lagging`: it needs under 0.5 s to leave that state. It became `live` once the edits stopped.

**Change.** The pages no longer draw their lists of thousands of edits. On three cores that took Sydney's usual lag from about 1.0 s to 0.8 s. The test's load, limits and assertions are the same. It passed alone on four cores of that machine, and can still fail with fewer to itself.
