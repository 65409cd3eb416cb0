# Rollouts behind a proxy

## The problem

With two gateways restarted in turn, nginx left 86 of 100 clients offline 72 s after both were
ready: it had marked each as failed. HAProxy left them offline for 7 s, since its checks took that
long and `leastconn` sent everyone to the server that was emptying.

Quicker checks do not reach the cause. A stopping server turns a subscriber away with a 101 and a
close, or a 200 and a `retry:`, because browsers need that. To a proxy it looks like success.

## Options

| Option | Verdict |
|---|---|
| `max_fails=0`, and quicker checks | Kept, but nginx has no checks. Each try then has an even chance of the stopping server, and each failure doubles the client's wait. Not measured alone |
| Serve as usual for half of `drain`, then close the port | Not built. It halves the time over which closes are spread, does nothing for a server that is starting, and changes what direct clients are promised |
| **The proxy asks for a 503, and tries the next server** | Chosen. It needs no timing, and direct clients see no change |

In `clients/test/rollout.test.ts`, with 80 sockets and 20 streams on a busy machine, the longest
time offline was 1 to 1.7 s, most of it the client's random wait after its second lost connection. A
stream's wait was up to 5 s, and is now up to 1 s unless it was refused. When the same clients went
through four restarts in 15 s, their back-off alone took one to 3.7 s.

## What went wrong on the way

Node's `fetch` takes a crash for a clean end if the response says `connection: close`, so streams
stopped saying it. Behind nginx, sockets were then offline for 2.1 s. The first guesses were a cold
JVM and Chromium's throttling. The access log showed that requests hung on pooled connections until
the server exited, publishes too: nginx had kept those of ended streams. Over TLS the server sent
`close_notify` and no FIN. It now sends both, and nginx asks for streams to be closed.

Behind HAProxy one stream was offline for 3.1 s, which is Chromium's default wait. It had arrived as
the second gateway stopped, most likely before a check had seen the first one back, and got the
empty 200. That answer now carries a `retry:`.

## Publishes behind nginx

nginx sends no POST to a second server, so it passed on a stopping server's 503. `non_idempotent` lifts that, but for
errors and timeouts too, after which the event may be stored twice. So the first try keeps nginx's rule, and a 503 alone
goes to a second location that retries nothing but 503s. That second try gets a 502 if it meets a server that is down.
In one run, a restart failed none of 785 publishes, and a frozen server cost 4 of 296 a 504 after 6 s.

## Counting in place of timing

The test's limit of 2 s failed on busy machines. It now counts: a stop may cost a viewer one
connection, and no attempt may fail. With `max_fails=0` removed, two stops cost a socket 11, and
without `Lantern-Refusal` 3, behind either proxy, so both of the faults above still fail it. A
request that hangs and then succeeds is seen only by `npm run bench:rollout`. One run of that, at a
load average of 30 on 32 cores, gave 0.9 to 1.8 s.
