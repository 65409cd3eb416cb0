# A leave on a dead socket was lost

**Found by** a model testing the clients on real processes. 0.6.0 has it too.

**How it showed.** A user left a room before her client had noticed that its socket was dead. She stayed on the others' rosters for 28 s after she had reconnected.

**Cause.** The client forgot a leave once an open socket had taken it. A leave gets no answer.

**Fix.** It repeats the leave on each new socket for 45 s, unless the tab has joined that room again. By then a dead connection has been unlisted anyway.

**Tests.** "a leave on a socket that turns out to be dead is sent again", and the next two, in `clients/typescript/test/presence.test.ts`.

**Cost.** A reconnect sends one frame for each room that was left in the last 45 s.
