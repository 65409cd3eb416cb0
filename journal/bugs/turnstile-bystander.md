# A quiet project is turned away with a flood

**Found by** a model testing the client port. Beside 2,500 new connections a second from one project, a third of another's 50 got 429.

**Cause.** Any project with over 16 sockets a second counted as one of the crowd. The project was also read from the body with no token checked, and all topics written with `\/` counted as one project.

**Fix.** A project is of the crowd only if it opens over half as many as the busiest, or if holding all to its number would take over a quarter of the budget. A request counts under its project's own name only if its token is among those lately verified, and covers its first topic. The others count apart. `\/` is read as a slash.

**Limits.** A backend that signs a new token for each request shares its count with strangers who name its project. Once the kernel's backlog is full, everyone waits there, viewers too.

**Tests.** `BystandersTest`, `OpeningTest`.

**Cost.** One lookup of the token for each publisher's socket.
