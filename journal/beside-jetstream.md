# Beside JetStream

## The question

Core NATS and Nchan store nothing on disk. JetStream does Lantern's job: three copies, an fsync before the answer, and consumers that resume. The goal was twice its deliveries a second.

## Method

`bench/peers/compare --servers "lantern3 jetstream"` at 01574aaf, with Debian 13's nats-server 2.10.27. [The generator's notes](../design/load-generator.md#beside-other-servers) have the set-up. Each system's three processes shared two cores of a quiet AMD EPYC machine, and held 10,000 viewers without TLS.

The four loads ran side by side on cores of their own, three times, and shared one disk. The ramps grew by 1.3 times a step, from 60 events a second for JetStream, and from 3,300 and 5,000 for Lantern. Neither system lost an event.

| | Lantern | JetStream |
|---|---|---|
| Mixed: deliveries a second with a p99 under 100 ms | 48,961; 78,587; 48,934 | None; 539; 539 |
| Many small topics: the same | 36,927; 37,095; 36,914 | None; 240; 240 |
| Mixed: the most in the ramp's last two steps, at any delay | | 2,075; 2,238; 2,087 |
| Many small topics: the same | | 985; 811; 969 |
| KiB for an idle viewer | 10 to 12 | 91 to 101 |

## What it does not show

This load is a poor fit for one stream. JetStream used over a core at 60 events a second, so its cost probably follows its 10,000 filtered consumers, and not its events. That was not profiled.

| Not measured | Why it may matter |
|---|---|
| Republishing the stream to plain subscriptions, and fetching only the gaps | Fan-out would cost what core NATS's does. Each client must then mend its own gaps |
| Several streams, or a later release | Each may lower the cost of consumers |
| `resume` at full size | Its 20,000 events a second are far past what JetStream stored here |
