# A cursor from the future passes if its topic soon reaches it (left to the user)

**Found by** a model testing the clients. It is what [an earlier fix](shared-topic-future-cursor.md) left.

**Why no fix can close it.** A cursor is an epoch and a number. Once the topic has reached that number, the wrong cursor is the very text that the home gives out. Only a home that is asked before then can tell, and a question takes time.

The 2 s of a shared topic could shrink, but neither of these was built. A lower head proves a cursor wrong only once the replica has all that the home had, and one that is `live` may be a second behind.

| Idea | Why not |
|---|---|
| Ask for the stream with the suspect cursor at once | A receipt's cursor is often ahead for a moment. Each would stall the topic's other subscriptions, and hide from them the events up to it until the stream went back |
| Ask `/v1/history` | It is one more request for each such receipt, and the race remains |

**Test.** The last in `sharing.test.ts`, which asserts this. Lantern never gave that cursor, so the manual lists it under what is left to the user.

**After 0.6.0.** Calling this a caveat, and having its test assert the fault, was wrong. It is a known issue again. Its test asserts the promise, has a new name, and is marked `future-cursor-is-reached`.
