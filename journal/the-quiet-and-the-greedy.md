# Find every place where the first to come was served first

## The problem

[Shares](shedding-by-project.md) guarded the door and the leader, but two cases got past them. On a full link, a flood got a quiet project 429 on 153 of 170 publishes. And one user's unread history got all 916 of another's reads refused. So I listed all that a publish or a history read can run short of. Each row below now has a test that failed before.

| Ran short | Who was refused | Now |
|---|---|---|
| A link between regions | Whoever had waited 1 s | Projects take turns |
| A link to a leader | Nobody, as it queued without bound; then everyone, once it was 3 s long | The same |
| A request with several projects in it | All of them, and all other such requests | A project with over a quarter of it travels apart |
| Room for history pages | Everyone, once a page overshot the total | Taken back from whoever holds most |
| Room for half-sent bodies | The longest silent, so a slow upload beside a flood | The same |
| Room for requests' text, held until the reply was read | Everyone | That limit is gone. Unread replies count with half-sent bodies |
| A thread's time for new sockets | Every new connection waited 4 s behind 4,000 sockets with 128 cheap reads each. The audit's record showed it, but its limit of 5 s let it pass | Pipelined reads take turns. That alone left 3 s: Netty was also accepting one socket for each poll, and not the 256 that it was set to |
| A lane with a backlog | Any topic past 256 KiB in 250 ms | Only those of the project with the backlog |
| Disk space | Any topic past 4 KiB in 250 ms, and never a flood spread over many | The projects that store most |

## A fair queue is not enough on a link

In the simulator a link of 8 Mbit/s and 200 ms carries a flood of 24 Mbit/s, and ten small events a second from another project. The round trip is 400 ms.

| Design | Flood of single events: the quiet one's median | Flood of 1 MB requests |
|---|---|---|
| First come, first served | Mostly refused | Mostly refused |
| A fair queue before the tunnel, and large parcels cut into 32 KiB parts | 479 ms, from 3 s on | 12 of 90 refused, from 3 s on |
| A fair queue, and a second stream for heavy projects (chosen) | 436 ms; the slowest 501, from the start | 436 ms; the slowest 1,072, from the start |

I expected the large frames to be the trouble, and built the parts for them. A trace showed the real one. Fresh data goes at once until the receiver says that the link is full, so the flood put 3 MB into the stream in its first second, and lost most of it. Everything behind it then waited 4 s for those segments to go again. No queue in front of the stream can help with that.

Slow start would, but it charges every large publish on a healthy link several round trips. A second stream costs nothing there. It also lets light segments pass a large frame, so the parts were removed again before they landed.

## Refusing is not enough for memory that a client sits on

A share is eight times what is left, which works because the greedy give back what they hold within 5 s. An unread page is held for 75 s. Three greedy users in turn leave 1/9, 1/81 and then nothing, whatever the rule for admitting them.

| Option | Verdict |
|---|---|
| Count a page before it is taken | Needed, and now the rule for every share. It cures one greedy user, not two |
| Shorter pages when room is short | One event can be 256 KiB |
| Move unread pages to the spill file | Thousands of pages of 512 KiB would take the disk that the log needs |
| Drop the oldest page of whoever holds most (chosen) | It costs that client a connection |

A page is dropped only if its owner would still hold at least as much as the newcomer. So clients with one page each never drop each other's, and two greedy users settle at half each. An owner's weight is the mean of its user's and its project's holdings, so one rule tells a user from a colleague and a project from another.
