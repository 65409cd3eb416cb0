# A page that has just loaded says `live` while the outbox is late

Open, with no test in the project. At `00c334bc`, a board had a late outbox row, and an open page said `lagging`. A new page said `live` for 5.1 s, until the next heartbeat.

`Heartbeats.lagMs` starts at 0, and `lantern_generation` carries no lag. No fix has been tried.
