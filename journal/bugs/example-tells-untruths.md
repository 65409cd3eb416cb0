# The example board showed three things that were not so

**Found by** a model that was trying the example in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A clicked card kept its outline in other windows | A button that moves away gets no `pointerleave` | The pointer is forgotten when its card changes column |
| After its server restarted, pages said "You were removed" | A guest that the server had forgotten looked like a removed one | The server says which it is |
| A guest who came during a long cut was never named as the newest | The publisher gives up after a minute | The server publishes the newest guest again until that is stored |

**Tests.** `example-guests.test.ts`.

**Cost.** None.
