# An `onEvent` that ended after a reload left the page `live` and wrong

**Found by** a model that was testing `follow` with the checksum. A handler awaited a request, a reset came, the page reloaded, and the handler then wrote its older value over the snapshot.

**Cause.** A reload did not wait for pending handlers, and their ends were ignored once it had begun.

**Fix.** A load waits for the pending handlers. After 10 s it gives them up, and one that ends later still causes another load.

**The same mistake elsewhere.** The checksum was compared only when the newest event's handler ended, so an earlier handler that ended after it went unseen. It is now also compared when the last pending handler ends. A handler's promise counted only if it was a native `Promise`; any thenable does now.

**Not chosen.** Only loading again after a late handler. A handler that draws in several steps would leave the page `live` and wrong between them.

**Tests.** `late-work.test.ts`, in `clients/test` for Chromium, and in `clients/typescript/test`.

**Cost.** A slow handler delays a reload by up to 10 s, during which the page says `catching_up`.
