# Finishing a viewer before starting the next

## The problem

The port started four handshakes in each turn, whatever was waiting. Each step of every viewer then queued behind thousands of half-opened sockets, and so did the requests of those who stayed.

## Options

| When to start a socket | Verdict |
|---|---|
| Once the last poll left no socket unread | Chosen. The stayers' slowest round trip fell from 0.6–0.9 s to 0.1–0.25 ([runs](cold-code.md#method)). The storm is no shorter |
| While fewer than N are opening | Not built. Distant clients need a large N, and idle sockets could fill it |

| How to send viewers elsewhere, and no publisher | Verdict |
|---|---|
| After the request | The handshake has been paid for |
| By the addresses that have published | A new publisher, or one behind a proxy, would be refused |
| By the first bytes | Chosen. Chromium's hello has a made-up first cipher, and offers only HTTP/1.1 for a WebSocket |

Hellos of Chromium and Firefox were captured. Firefox's WebSocket looks like its `fetch`, and Safari was not tried. Those that cannot be told are never sent away, and the load generator's are among them. On a starved replica they still reach the page's own limit of 10 s, and dial again.

Viewers are sent away only if they would wait over 5 s. A shorter limit would turn a storm on a whole region into one long back-off.

## Cheaper deliveries

11,000 TLS viewers with a heartbeat of 2 s got 13,100 deliveries a second, in the same rig.

| | The port's cores |
|---|---|
| 0.5.0, with a round trip every 5 s | 0.480, 0.484, 0.509 |
| This release, with the same | 0.480, 0.489, 0.511 |
| Timed pings, and a round trip every 45 s | 0.383, 0.393, 0.424 |
| And up to 16 writes sealed before any is sent, since [taken back](bugs/slow-tls-reader-gets-garbled-events.md) | 0.377, 0.377, 0.408 |

A page could have compared the ping's clock with the quickest that it had seen. That would call a page that is always 3 s behind prompt. So it ties the clock to a request, which errs only towards `lagging`.

## On 40 machines

In one run of ca4a2ab9, 13 replicas of 40 died. About 86 of their 147,000 viewers had not caught up 45 s after that phase. Those seconds were not recorded, so the cause is inferred.

- The survivors took 9,000 viewers a second between them, so the storm needed over 15 s.
- The generator's hellos cannot be told from publishers', so none was sent elsewhere. After 10 s, 28,000 gave up within two seconds, and dialled again.
- In all, 71,000 dials failed, some of them to dead replicas. Each failure doubles a viewer's wait, up to 10 s.
- The lobby is first in, first out, and never stops, so nobody stays in it for good.
- The mean survivor had to hold 16,700 viewers, and a project may take about 17,700 of 20,000 files. Some may have been full.

So the 86 were most likely backing off.

### The survivors were full

The replicas' last metrics settled it. Fifteen of the 27 survivors had refused 25,640 viewers for want of sockets. Three others had been emptied by an earlier fault, and had room. So each retry failed about half the time, and then waited up to 10 s. The subscriptions that were behind fell by about 40% at each count: 16,399, 8,930, 5,213, 3,263, 1,950, 1,252, 775.

| Option | Verdict |
|---|---|
| A full replica fails `/readyz` | A full region would then take no publishes |
| The generator takes the less loaded of two replicas | Chosen. The shipped HAProxy file does that, and the generator stands in for it |

A page that is given a list of addresses still chooses at random, and would meet the same tail.

### Publishers behind a storm

In the same run, new connections of publishers waited over 6 s for their handshakes. They shared a line with the viewers that could not be told.

| Order of that line | Verdict |
|---|---|
| Oldest first | A publisher waits out the whole storm |
| Newest first | The oldest may wait for ever |
| Each in turn | Chosen. A newcomer starts at once while newcomers take under half the starts. The oldest wait at most twice as long |

A publisher that dials within the storm's own second is still buried in it. Only a unit test has checked this.
