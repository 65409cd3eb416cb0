# A live page shows a stranger's event on a board that has no owner yet (open)

It is what [the fix for foreign publishes](known-foreign-publish.md) left.

**Cause.** A topic has no owner until a relay has sent a row for it or claimed it, as after an upgrade from 0.5.0 or a lost history. Lantern then takes anyone's event, and its frame is the very one that the relay would have sent. The claim later finds it, and resets the board.

**Fixes that were weighed,** by reading. None was built.

| Fix | Why not |
|---|---|
| Heartbeats keep pages from `live` until a pass of claims has ended | A relay of 0.5.0 leaves a board unowned after that pass, as the test does. Every page would also wait for the last board's claim |
| A page doubts an event with no checksum | The manual lets events go without one, and such a page would load for each edit |
| A replica says that a topic has no owner, and the page loads for each event on it | It would end the bug. It needs a field in the frames of clients and gateways, and word of each change of owner. A replica of 0.6.0 would not send it |

**Test,** marked: the first in `clients/test/outbox-claims.test.ts`.
