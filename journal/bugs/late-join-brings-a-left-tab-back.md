# A late first join listed a tab that had left

**Found by** a model that was reading the rules for presence, and then shown in the simulator.

**How it showed.** A tab opened a socket, sent `join`, heard nothing and moved on. It joined and left on a new socket. TCP then delivered the first `join`, and the tab was listed for 30 s. If it had not left, its first state came back.

**Cause.** A tab's connections were ordered by when each join arrived.

**Fix.** A connection's joins count from when it opened. A client sends nothing before that, and opens its next socket only afterwards. Each WebSocket takes its number as it opens, so this also holds within one port thread. No message changed, so a leader of 0.8.0 orders them the same way.

An older connection can be the one in use, if an application gives two tabs one `id`. It is pinged as soon as it gives way, and its pong makes it the latest.

**Cost.** 8 bytes for each WebSocket.

**Left.** Once a connection has left a room, or been refused one, its later joins count from their arrival again. Otherwise a join could not follow its own leave. So late bytes that hold a leave and then a join can still list a tab.

**Tests.** Two in `TabVersionsTest`, and a mutant. The marked test had opened its abandoned socket after the leave, which no client can do. It now opens it before, on the tab's own replica and on another.
