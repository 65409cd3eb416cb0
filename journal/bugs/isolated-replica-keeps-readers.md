# Readers stayed on a replica that had lost its peers, and were then reset

**Found by** a model that was testing faults which users of similar systems have reported.

**How it showed.** One replica of three lost its peers for 40 s, while clients still reached it. `retention` was 10 s. Its readers knew both well replicas, but stayed and said `cut_off`. On healing each was reset.

**Cause.** A client leaves only a silent socket, and `cut_off` kept this one talking. The region's majority had the events, so nothing held them.

**Fix.** A replica or gateway that finds its own home `cut_off` closes each movable viewer of a home that is cut off, with 1013, after 30 to 60 s (`Stranded`). With a short `retention` it is sooner. All four libraries say `movable=1`, and then try another address.

**Not chosen.**

| Option | Why not |
|---|---|
| Fail `/readyz` | A replica cannot tell its own isolation from the death of the others. It must stay ready when its region loses its majority, or the last survivor would serve nobody |
| The majority holds events for an absent replica | Each dead replica would then keep `max_hold` more on every disk, and old cursors would not be reset on time |
| The libraries leave after a time of `cut_off` | They cannot tell a lone replica from a region that is cut off, so all of that region's viewers would reconnect for nothing |
| Close every viewer | A program that has one address would lose its connection in each outage, and gain nothing |

**Cost.** While a region really has no majority, the viewers of its own home reconnect about every 45 s. That is 330 a second on a replica of 15,000.

**Left.** A program that does not say `movable=1` stays, and is told `cut_off`. So is one whose only address is that replica's. Their cursors age as the promises say. A balancer still sends newcomers there, who move on in their turn.

**Tests.** `StrandedTest`, and `OddPathsTest` for the sign that the port goes by. They replace a marked test whose viewer knew only the lone replica. Only the first two options could have passed that.
