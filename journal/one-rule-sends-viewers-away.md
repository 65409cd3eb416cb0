# One rule sends viewers away

## The problem

Lag, a full disk and an uneven region each sent viewers away, by three paths into the port. The rule for lag sent a sixth of them every 100 ms, whatever the lag did, at up to 500 a second for each neighbour, however busy that was. On 40 real hosts four well replicas left the balancer.

## The rule

`Shedding` gives the port one figure. [The design note](../design/health.md#sending-viewers-away) has it. Its budget is what the neighbours say that they have time for.

Evening a region out stays, as one of the rule's reasons. Without it a restarted replica stays empty, and the API promises `movable=1`. It is the only way in which a well replica sends a viewer away, and it waits until every replica has been well for 10 s.

## What we tried

The simulated scene is `eight-quarter` at scale 8 with 12 s of noise, on one seed. Its hosts cannot keep up at all.

| Step | Scene | Result |
|---|---|---|
| A quota for each tick of the port, and 2 ms of a neighbour's spare time for an arrival | Simulated | The worst 5 s had 4.5 s. Only 96 viewers were sent away, and 3,712 timed out |
| A quota for the time since the last tick, 0.5 ms for an arrival, and [a better figure for spare time](a-host-is-judged-by-what-it-withholds.md) | Simulated | 2.7 s, with 3,776 sent away and 128 timed out. Well hosts had 0.54 s |
| At most a quarter unready | Six real replicas, `quarter` | One starved host took the only place. The other stayed ready, and its viewers were 19 s late. So half may now be unready, if they are starved |
| Viewers go at 300 ms over the usual lag | Sixteen real replicas, `wander` | 2.6 s, with 48,781 sent away. 0.7.0 sent none away in its turn, and had 1.0 s |
| A starved host is unready at 300 ms, and bears 1 s more before any go | Six real replicas, `rivals` | 0.5 s, and none was sent away. It had no control, and other work shared three of its cores |
| Every host bears that second | Forty real hosts, before either change | Three hosts with no busy loops sent away 2,200 to 3,500 each, as they handed over a duty. Kept |
| The same | Sixteen real replicas, `wander` | 0.95 s, with 241 sent away. 0.7.0 had 7.3 s in its turn |

The patience has a cost where a host cannot keep up at all: its viewers wait a second longer before they go. That was not timed on a quiet machine.

## Wrong guesses

- **A starved host's lag shows that it has too many viewers.** Much of it is the stops themselves. A host with 0.3 core kept 2,000 viewers within about a second under 0.7.0.
- **Closing a viewer is cheap.** On the hosts that shed, the last viewers and the publishes at the door waited 3 to 4 s. We infer that the closes took the host's time, so that each one sent away made the rest later.
- **The port ticks every 100 ms.** A starved one, in the simulator, ticked every 1 to 2 s.
