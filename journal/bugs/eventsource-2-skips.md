# `eventsource` 2 skips an event whose blank line was cut off (no fix here)

**Found by** a model reading [what Lantern assumes of other software](../assumptions.md).

**Cause.** That package takes an `id:` at the end of its line, and delivers the event only at the blank line. The standard has both happen at the blank line, and its version 3 does.

**Why no server can fix it.** Those two steps fall on different bytes, and a connection can break between any two. With `id:` before the blank line, a break there skips the event. With `id:` after it, the same break repeats the event, and does so for every correct client too. The `Last-Event-ID` that comes back is the same whether or not the event was delivered.

An `id:` that only correct clients could read, and a second after the blank line for this one, would turn its skip into a repeat. Nothing was built. `id:` is already an event's last line, so the break must fall between its last two bytes.

**Test.** One in `wrong-cursors.test.ts` cuts a replica's stream at every byte. By that package's rule exactly one cut skips an event, and by the standard's none does. The project does not install the package. The manual lists this under what is left to the user, and its recipe resumes from the last event that was delivered.

**After 0.6.0.** Calling this a caveat, and having its test assert the fault, was wrong. It is a known issue again. Its test asserts the promise, has a new name, and is marked `eventsource-2-skips`.
