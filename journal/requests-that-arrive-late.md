# Requests that arrive late

**Problem.** A publisher gives an event up while an attempt is still in a kernel's buffer or a proxy. The attempt arrives after the topic's next event, and every viewer ends on the older edit. No client can withdraw a request: `fetch` and Java's `HttpClient` cannot even reset their sockets.

| Option | Verdict |
|---|---|
| Send the given-up events again, ahead of the next | Needs no change to the server. But once their keys have expired that stores them twice, and a publisher does not know `retention`. It also revives edits that are minutes old |
| Close the topic for as long as a request might be held | Nothing bounds that time |
| The next request names keys that the home must refuse | Needs no clock, but changes the log and the peers' messages, and orders nothing between two processes |
| **Each request says when it may arrive, and a failure waits until that is past** | Chosen |

Only the last was built. The window was at first on the servers' wall clock, the one time that all replicas behind a balancer share. It now [names each server's own clock](bugs/slow-clock-behind-one-address.md). A publisher learns that time from a refusal, and carries it on its steady clock. The window has a start as well as an end, so a request that is accepted proves that this guess is not over 2 s fast. A refusal gives the server's time, and the publisher repeats the request at once, to the same address: moving on would never end between two replicas whose clocks differ.

The failure waits, and not the next event, so that the order also holds for another publisher or process that acts on the failure.

The first version began with the publisher's own wall clock, to spare that round trip. With a clock 12 s fast, a first request that was held for 17 s then [landed late](bugs/fast-clock-given-up-event-overtakes.md).

**What it costs**

- An event with no `seq` that ends in `outcome_unknown` fails up to 14 s after its last attempt began, and events queued behind it meanwhile are `aborted`.
- A publisher's first request to each server gets a 400, and is sent again.
- A server from before this change ignores the header.

The same window keeps a held request from outliving its key, which had been a documented way to store an event twice.
