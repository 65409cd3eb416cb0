# Libraries for backends

## The problem

Backends are written in Python and Java, and only JavaScript could subscribe. Each new library must keep the same rules about keys, windows, doubt and cursors. Until now each language had its own tests of those, so nothing showed that they agreed.

## One suite

| Option | Verdict |
|---|---|
| Scripts of exact requests and answers, in a data file | Not built. Libraries rightly differ in how they batch, and a busy machine adds a reconnect that no script foresaw |
| **A server that misbehaves for a few listed steps, and then behaves well** | Chosen. A case checks what the application saw in the end |

An adapter holds many clients, so one process plays 16 cases side by side. A library's cases then take about 15 s, of which 14 s is the wait that a doubtful event owes.

Eight faults were put into the Python library, one at a time, and the suite caught each: no wait after a doubt, no doubt at all, no check of numbers, an old stream's frames given to a new one, a slow reader taken for silence, no back pressure, unchecked JSON text, and a reset that raised nothing.

**A case that was wrong.** One case required the second socket to go to another address. It failed when the machine ran out of ports, since the client rightly moved on twice. The first address now refuses new sockets, so the case needs no such count.

**Not covered.** The suite does not check the retry budget's size, the shrinking of requests on a slow uplink, or a machine that sleeps. Each library has unit tests of those.

## A slow Python loop

| Option | Verdict |
|---|---|
| Stop reading the socket while any subscription is full | A program that awaits one topic while another is full would wait for ever |
| Unsubscribe from a full topic at once | Every replay fills the buffer, so it would throw away the frames in flight again and again |
| A socket for each subscription | An indexer of 1,000 topics would take 1,000 sockets |
| **Stop reading, and unsubscribe after 100 ms if other topics are waiting** | Chosen |

Only the last was built. Java needs none of this, because its listeners are called in turn.

The JavaScript client shares one stream among a topic's readers, which takes most of its 275-line `Channel`. Backends seldom read a topic twice, so their libraries give a second reader a second socket.

## Tokens' limits

A replica always refuses a request that holds more than a second's worth of a token's limit. The first plan was to halve the request on each refusal. From 1,000 events to 10, that is seven refusals, each with a wait of over a second. The publisher already holds the token, so it reads the limits from there.

## `wrong_region`

Trying the next address would often succeed. But a refused event has already reached a region that must not have it, and a retry could carry it to another. So the event fails, and only later events move on.

## Speed

[The performance page](../docs/performance.md#the-client-libraries) has the current figures. In the first run, on the same busy machine, the widest gaps were Python's, with events of 400 B: its subscriber had 0.39 of TypeScript's rate, and its blocking publisher 0.42.

**The publisher.** The guess was that a `concurrent.futures.Future` is slow to make. That takes only 1.7 µs. But each has many objects for the collector to walk, which took 12 to 17 µs an event, against 3 to 4 µs in the async publisher.

| Option | Events a second, in three alternating rounds against a 0.5.0 replica | CPU for each |
|---|---|---|
| `submit`, with a future for each event | 13,274; 13,170; 14,156 | 55 to 62 µs |
| **`publish_all`, which waits for a group of events at once** | 21,957; 25,342; 25,569 | 29 to 32 µs |
| A lighter future of our own | Not built. It would not work with `as_completed` or `wrap_future` | |

**The subscriber** takes about 25 µs an event. `websockets` and `json.loads` alone take 14 µs, which is more than TypeScript's whole 11 µs. An early return for ordinary frames saved about 2 µs, which is near the noise. The gap stays.

**A failed run.** The only runs on a quiet machine gave no figures. With `publish_all` added, the benchmark used up its replica's memory for keys. It now starts a replica for each size, and sends half as many of the smallest events.

## The API files

Schemas must let clients accept new fields, and such schemas would pass any traffic that gains one. So the check closes every object before it compares. A new field in the server then fails a test until the files list it.

## Go

The library rests on `gorilla/websocket`, which has no dependency of its own. Its read deadline counts silence only while the library reads. Tests build against Debian's source of version 1.5.0, so the module has no `go.sum`, and no install through a public module proxy has been tried. Tokens are signed with the standard library.

Go's one rate below TypeScript's was its subscriber's, on events of 64 KiB. `encoding/json` passes over each frame twice. An ordinary event is now read in one pass, which only finds where the data ends.

| Median of three rounds | 64 B | 400 B | 64 KiB |
|---|---|---|---|
| Publishes a second: Go; TypeScript | 103,189; 42,326 | 95,617; 35,111 | 1,946; 1,267 |
| Deliveries a second: Go with `encoding/json`; TypeScript | 236,931; 162,408 | 133,164; 111,539 | 1,518; 1,615 |
| CPU for each of those deliveries, in µs | 5.7; 6.9 | 10.4; 9.8 | 728; 634 |
| **The same, with Go reading in one pass** | 2.3; 7.6 | 3.4; 10.4 | 346; 727 |

The last row is from a later run on a saturated machine, whose rates varied too much to compare.

Two scripted cases assumed that a library asks for topics in the order of the calls, which goroutines do not. The scripted server now keeps its steps for the project under test.
