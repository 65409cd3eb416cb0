# Carrying datagrams

## The problem

The relay paces and repairs by itself, so it needs a carrier that owns no data: one that sends what
it is given at once, after idleness, at 2% loss and after a cut. It must still be authenticated.

## Options

| | |
|---|---|
| Frames on TCP | Built first (cc69668), and kept for where UDP is blocked |
| QUIC datagrams, by Netty | The plan. Built as far as one connection with server authentication, in 511251a |
| UDP sealed with the JDK's AES-GCM, under keys sent over the TLS connection | Chosen |
| DTLS | Not built. It would be a second handshake, with its own retransmission timers |

`CarrierBench` offered 60 Mbit/s in datagrams of 1,350 bytes, on a link of 200 ms each way that drops
real IP packets. QUIC had a first window of 2,000 packets. Three runs of 10 s for each row, on a
shared machine, with all four carriers running at once.

| | Sealed UDP | QUIC, BBR | QUIC, CUBIC | TCP |
|---|---|---|---|---|
| Burst after 20 s idle, p99 in ms | 202 to 215 | 203 to 219 | 203 to 219 | 202 to 211 |
| 0.5% loss: share that arrived | 99.5% | 99.4% | 77 to 93% | 31% |
| Its p99 | 201 to 217 | 201 to 232 | 970 to 1,236 | 1,318 to 1,343 (2 runs) |
| 2% loss, ending in a cut that takes 2% more | 96% | 96% | 28 to 42% | 1% |
| Sent during a cut, and delivered 10 s late | none | 5% | 0.1% at most | none |
| The 10 s after it healed | 99.9% | 93% | 10 to 13% | 63 to 67% |
| Cores in that burst, both ends together | 0.19 to 0.22 | 0.31 to 0.40 | 0.31 to 0.45 | 0.16 to 0.20 |
| kB/s for 7,500 of payload, there and back | 7,835 + 2 | 7,890 + 21 to 35 | 7,890 + 32 to 36 (2 runs) | 7,813 + 16 to 26 |
| kB/s for ten datagrams of 100 bytes a second each way | 1.8 + 1.8 | 2.4 + 2.4 | 2.4 + 2.4 | 3.2 + 1.8 to 2.3 |
| Cores for those, with the benchmark's own | 0.04 to 0.08 | 0.02 to 0.03 | 0.02 to 0.04 | 0.02 to 0.03 |

That TCP used CUBIC. With BBR, in one run, 55% arrived at 0.5% loss and 41% at 2%, but only 90 to 93%
on a clean link, where I take its pauses to be the cause. The fallback uses BBR: the relay can repair
a pause, and cannot make up for a link that has stopped.

## Why sealed UDP

QUIC with BBR was nearly as good on a working link, which I had not expected. But its datagrams stay
under its congestion control and its probe timer. After a cut it was silent for 0.7 s, and then
delivered its queue of stale datagrams first. When that queue is full, Netty drops every waiting
write without a word. It cost nearly twice the CPU, a native library of 3 MB for each platform, and
would still have needed the TCP fallback, with a second way to check certificates.

The price is cryptography put together here: a counter for a nonce, a replay window, and a key
derived for each 2^22 packets. The receiver makes each key and sends it once, so a sender that
restarts cannot repeat a nonce.

## What I got wrong

- Sessions first reported five times a second. With one for each far replica that would have been
  several Mbit/s for a region of 40. They now report each second, or when a flow stops.
- A report that waited out a cut on TCP could arrive before the first UDP packet, and look like a
  block. So a block must last through two reports.
- "Any packet arrived" is no proof: a path with a small MTU passes heartbeats and drops data. The
  evidence is kept for each size.
- TCP was allowed a queue of 4 MiB, which took a new connection 3 s to drain. It is now 512 KiB.
