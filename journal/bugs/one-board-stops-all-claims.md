# One malformed board held a relay up

**Found by** a model that was testing the outbox on real processes.

**How it showed.** A board with the segment `_lantern` stopped the claims of all later boards, which then took strangers' events (`one-board-stops-all-claims`). A board with any malformed topic kept the relay unready even after it was renamed, and over 100 of them made every page of the home say `lagging` (`renamed-bad-board-keeps-relay-unready`).

**Cause.** The relay's idea of a valid topic allowed the server's own segment, and a claim excused only `forbidden`. Rows of malformed topics counted among their home's. The reset that a renaming leaves for the old name could never be sent.

**Fix.** One rule, `Permits.isMalformed`, keeps such topics out of claims and out of their home's backlog. A claim also passes over `bad_topic`. Once the board has left such a topic, its rows are dropped, since no page can have followed it.

**Tests.** Two in `outbox-claims.test.ts`.

**Cost.** The relay parses the topic of each board that a poll finds once more. Those rows now count under the empty `home` in its metrics.
