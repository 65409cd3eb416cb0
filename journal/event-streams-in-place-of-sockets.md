# Event streams in place of sockets, and other places where the client failed

## The problem

Behind a proxy that refuses WebSockets, the JavaScript client of 0.5.0 delivered nothing, though an event stream passed through the same proxy. A fallback had to keep every promise, and that includes `live`.

## Where the fallback lives

| Option | Verdict |
|---|---|
| A second code path in `Channel`, `Watch` and `Follower` | Not built. Each rule about cursors would exist twice |
| A server-side session, with requests by `POST` | Not built. A balancer would have to send both to one process |
| **An object with the socket's interface, which reopens its streams for each request** | Chosen. The code that checks numbers and earns `live` is unchanged |

A stream for each topic would be simpler, but HTTP/1.1 gives a browser six connections to a host. So topics share streams. One forbidden topic gets a whole stream refused, and the refusal does not name it. New topics therefore pass through a trial stream, and are tried one at a time if that is refused.

The streams use `fetch`. An `EventSource` would put the token in URLs, which proxies log.

## `live` with no way to ask

The lease needs an answer that comes behind all earlier events. A `GET` beside the stream overtakes them, and proves nothing. A new stream does prove it: once every topic has reached the head that the new stream named, the page has all that existed when it asked.

That alone costs a new stream every 5 s. So event streams now take `clock=1`, as sockets do, and timed pings prolong the lease. In one run of 75 s, with 11,565 events on one topic, the client opened 3 streams in all. It got every event, and stayed `live` from 2.0 s on. A ping vouches only for its own stream, so a page with over 32 topics still reopens every 5 s.

## When to fall back

The first idea was to try streams after two failed sockets. But an outage fails sockets too, so a share of all viewers would return from each outage on the costlier transport. The client now needs HTTP to answer, and then a socket to the same address to fail. A replica that sheds a storm can still give that verdict wrongly. So the check repeats, and the client returns to a socket within about 45 s. The check costs one request and one socket, only for a client that has failed three times in a row. Two suffice if the second timed out: the third attempt gets 20 s, so a proxy that ignored sockets cost over 50 s. Its effect on a storm has not been measured, since the load generator does not use this client.

## The other gaps

| Place | What went wrong | Now |
|---|---|---|
| Tools that do not read `exports` | They found neither the package nor `lantern-client/react` | `main`, and a generated `react/package.json` |
| A content security policy | The error blamed certificates or `allowed_origins` | The error names `connect-src`. If the policy allows only HTTP, the client falls back |
| Firefox under such a policy | The guess was that it fires an `error` event, as Chromium does. Its constructor throws, which skipped the diagnosis and reported every attempt | A throw counts as a failed attempt |
| Older React Native | Its `URL` adds a slash, so `/v1/ws` became `/v1/ws/`. Its `AbortSignal` has no `timeout`, `reason` or `throwIfAborted` | The client depends on none of those |
| React Native | It has no `crypto`, so `publish` threw a `ReferenceError` | The error names the package to import. `Math.random` is no substitute, since equal keys lose events |

React Native was not run on a device. The source of 0.88.1 was read, the bundle compiles with Hermes's compiler, and a test runs the bundle among stand-ins for the older globals.

A hidden tab pauses a watch only with `pauseWhenHidden`. Pausing by default would freeze a count that a page shows in its tab's title.
