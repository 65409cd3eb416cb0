# One region of 40, on real machines

[The load generator's notes](../design/load-generator.md#one-command-on-each-host) have the method.

## A trial on ten hosts

**The question.** `bench/machines` has only been rehearsed on loopback. Does a kit start on hosts that have nothing else, do both builds run from it, and does a cut that is caused from outside line up with its phase? Ten hosts answer that at a tenth of the price of finding out on 96.

**The answer is yes.** Lisbon and Sydney had three replicas each, 400 ms apart, with 33,000 viewers in Sydney and 20,000 events a second. Each build ran once, and neither lost an event. "Before" is a43b692d, which has the seals and the new admission window, but no speed work.

| | 0.5.0 | Before |
|---|---|---|
| A replica's cores, calm | 1.23 | 1.34 |
| 16,500 viewers return: 99.9% are back | 9.7 s | 12.1 s |
| After a 20 s cut: level; publishes refused | 4 s; 19,390 | 7 s; 5,300 |

What it taught:

- Training two builds and touching the memory takes up to 3 minutes a host, which is a third of a run's price.
- In the storm the process used only 1.44 of its 2 cores. The port has one thread for viewers, and the generator's viewers now make the post-quantum key exchange that browsers do. So storms are not comparable with runs of the earlier generator.
- Even a region of three refuses its own publishes while it heals, and one replica called itself sick then.

## The same build on one machine

Three runs each of `bench/steady`, in turns, of 0.5.0 and of 3c3069df, which is close to "before":

| | 0.5.0 | 3c3069df |
|---|---|---|
| A replica's cores | 1.247, 1.282, 1.239 | 1.277, 1.273, 1.325 |
| p99; an acknowledgement's p99 | 70 to 82; 37 to 43 ms | 70 to 74; 39 to 42 ms |

All six runs said that the generator ran out of connections, in a phase that was not kept. The workload had 64. It now has 300.

## The first run after the beat, the paced backlog and the one judge

**The questions.** Forty replicas cannot carry the full feed on one machine, so only real hosts can answer these.

1. What does a replica of 40 now cost, beside 0.5.0 on the same hosts?
2. Does a returning region spare its own publishes and viewers, and how soon is it level?
3. Do starved and dying hosts cost less?
4. Should a new home have one lane or eight?

It needs the layout `one-region`: 96 hosts and 389 cores.
