# Who loses a socket

Idle sockets with no token could fill the port, and so could one user's subscriptions. Both limits were first come, first served, and whether a socket was welcome was decided when it was accepted, before anyone knew whose it was.

Now a socket takes a share only when it shows a token. Until then it can be evicted, after a second's grace. With 19,700 idle sockets, a new publisher and subscriber were served in 31 ms; beside a user who asked for 280,000 subscriptions, in 18 ms (one run, shared machine).

| Considered, not built | Why not |
|---|---|
| A shorter timeout for sockets with no token | They only have to come faster, and slow clients suffer when there is room for all |
| Evicting with no grace | In a storm larger than the limit, handshakes would evict each other and none would finish |
| Evicting the largest user's sockets | It lets one user have every socket, but needs each user's sockets listed across threads, and closes viewers who were being served |
| A fixed cap for each user | No figure suits both a person and a token that a public board shares |

The price is that a user who is alone gets 8/9 of a limit. A project gets a little more, or one user could lock out their colleagues.

The limit on sockets once assumed that the rest of the process had under 800 files open. It now counts them while the port is over three quarters full.
