# Past the capacity: one door, and a budget for refusing

[The design notes](../design/overload.md) describe what was built. It replaces the rules for floods in [shedding by project](shedding-by-project.md). The window has since given way to [one that suits any commit time](a-window-for-any-commit-time.md).

## The problem

Three one-core replicas store about 30,000 single events a second. Offered 2.5 times that for 5 s, by clients that give up after a second and try five times, they acknowledged 0 to 8,000 a second in time, sent no 429, and had not recovered 10 s later. The old door bounded bytes and not time, and only for one project at a time.

Unless it says otherwise, a figure here is one run of that spike, on an 8-core virtual machine with an open-loop generator in C. Runs of one build differ by a fifth, so only large steps mean much. The share is of the capacity, acknowledged within 1 s of being due, in the spike's last 3 s.

## The floor that refusing sets

`bench/floors/refusal-floor.c`, and a server in C that refused everything under the same generator:

| µs to read a request and refuse it | Back to back | Under the generator |
|---|---|---|
| One at a time on a connection | 6.9 | 12 |
| Pipelined, several to a read | 1.1 | 2.7 |
| On a new connection | 26 | 31 |

Storing takes about 85 µs. If `a` times the capacity is attempted and each refusal costs `r`, the share `g` that can be stored satisfies `85 g + r (a - g) = 85`. With five tries, 2.5 times the capacity becomes 6 to 10 times in those seconds. At `a = 8`:

| Every attempt is refused promptly | The most that can be stored |
|---|---|
| Pipelined | 77 to 91% |
| One at a time | 0 to 38% |
| On new connections | Nothing |

So storing 80% and refusing the rest within 100 ms cannot both be had from such clients. Storing was put first, and refusals are rationed. The compiler also took 15 to 20% of each core throughout, since these processes were a minute old.

## Goodput against the offered load

![Goodput before and after the door](plots/goodput.svg)

`bench/publishing/goodput`, three runs each, in turns, on a shared 32-core machine with a load average of 16 to 47. The publishers keep 16,000 connections open to each replica. From twice the capacity on, 22,000 to 40,000 events a second were acknowledged in time, against 0 to 13,000 before.

Two things are still poor with so many connections. The step in which the overload begins falls to 10,000 to 17,000. And in the 5 s after the last retry 88 to 98% of the load was in time, and not all of it. The cause of neither was traced. These sockets are past the three quarters at which refused publishers are closed, so the generator was also reconnecting.

## What each step gained

| Step, each on top of the last | Pipelining clients | Clients that reconnect |
|---|---|---|
| A window, and a line of unparsed requests | 0 to 4% | 15 to 28% |
| Skim refusals; give new sockets a budget | 8 to 46% | 41% |
| Take answers during a pass over the sockets; count waits from its start; a cheaper skim | 49% | 20% |
| Retries give way while first attempts are refused; refuse new sockets as they are accepted | 79% | 71% |
| 80 ms of patience for 40; slower beats in a long pass; a smaller least window | 70% | 82% |
| Accept with the first bytes; a long pass is itself an overload | | 86%. With 10,000 connections open on each replica, from 0 to 68% |

The steps were not measured apart from each other.

## What failed, and my wrong guesses

- **A window alone.** I expected the queue to be behind the door. With the window in place it moved to the kernel. Refusing cost 10 µs in code that had never been compiled, the thread's passes took 400 ms, answers waited behind them, and the window shrank to nothing.
- **Polling 64 sockets at a time,** to keep answers flowing. The kernel's queue then could not be seen at all, and the first 429 came after 2 s.
- **Only slowing the accepts.** The backlog settled where its wait equalled the clients' patience, so every socket that was set up died at once. The backlog has to move faster than that, so sockets are refused there cheaply.
- **Looking at a socket as it is accepted.** Most had no bytes yet, until `TCP_DEFER_ACCEPT`.
- **Serving retries in turn.** The home stored its full capacity, but two thirds of it was seconds old.
- **Telling a light project by what it holds.** One large event made it look heavy. It is now told by what it has lately offered.
- **Late answers as proof of an overload.** Forty oversold replicas answered in 0.5 to 1.1 s while keeping up, and 0.5% was refused in calm. Now the line must be in use too, and the window learns when slowness is not of its own making.
- **The quickest recent answer as the distance.** Under a lasting queue it crept up, and a far home's events took over 1 s.
- **A short window for whichever project is largest.** It halves that project's rate. At 60% of the capacity it was refused for good. Now only a flood gets it.
- **The fair queue could starve.** Its time stood still while each party had one item waiting.

## A quiet project beside a flood

Three 2-core replicas; one project offers 3 million events a second, and another 100.

| The flood's window | Its events a second, thousands | The quiet one's p99, ms |
|---|---|---|
| Before the door | 177 to 195 | 66 to 92 |
| At least 256 KiB (chosen): an early build; the last | 271; 184 | 55; 68 |
| At least 128 KiB | 154 to 212 | 54 to 83, in six runs |
| The same, and 2 ms of queue for 8 | 101 | 40 and 62 |
| At least 128 KiB, with refusals held four times as long | 171 | 55 and 72 |

The goal of 50 ms is not met. Before the flood the slowest of each second's hundred took 27 to 71 ms, and during it 20 to 75. The flood's first second, at 60 to 210, sets the p99: 3,000 new connections bring their requests, and until the line has filled `publish_bytes` they cannot be told from a burst.

## A flood behind a thin link

One project published to a far home at three times what an 8 Mbit/s link takes, and another sent ten small events a second the same way. With the door, 9 and 12 of the quiet project's 170 publishes got a 429, in two runs. Without it, in 0.3.0, none had.

The quiet project had the next turn, but still needed room in the window. The flood's bytes filled that, and their answers came in bunches over 700 ms apart. The link itself would have carried the small events at once, since it serves projects in turn. The tests had missed it because their home answers in the order of arrival.

Light projects may now have 64 KiB inside together, whatever the window holds. By itself that took the refusals to none in two runs, with a median of 440 and 456 ms where an empty link gives 412. The reserve is shared so that many small projects cannot each go round the window.

## What is left

- The spike's share varies with how high the capacity was found to be. Three runs of a late build gave 70, 80 and 74% with clients that reconnect, and 76, 92 and **31%** with pipelining. The last had found a capacity of 36,600, so 92,000 a second were offered before retries. All three recovered fully.
- `scripts/simulate 100 64 overload` fails 6 seeds: 101, 115, 120, 128, 132 and 155. All have five replicas on a thin network at over 3.7 times the capacity. Three recover late, two fail a quiet project, and one stores 52%.
- While clients open 15,000 connections a second to one core, a returning viewer shares the kernel's backlog with them. All came back, half within 1.8 s and 99% within 8. Only another port would part them.
- A flood from clients that reconnect was not measured with TLS, where a socket cannot be refused without a handshake.
- A window of 256 KiB at each door is too much for a home that stores under about 10 MB/s. Its answers then take up to a second.
