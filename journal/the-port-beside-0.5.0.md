# The client port beside 0.5.0

## Method

6e6832d5 and 63927689 took turns, three times each, on one machine of 32 virtual cores. Both met the newer generator. Four loads ran side by side on cores of their own, and shared caches and a disk. So compare these figures only with each other.

- **Storms.** Eight replicas stood in four columns. One had two cores and 11,000 TLS viewers, of whom half left for 4 s, four times. The other seven shared six cores with four homes, which published 20,000 events a second.
- **Other servers.** `bench/peers/compare` ran `wide` and `mixed`, with a warm-up of 18 s and five cores for each generator. Its ramp has steps of 20%.

## Results

**Every goal was missed.**

| | 0.5.0 | This release | Goal |
|---|---|---|---|
| 99.9% are back from the first storm, s | 5.8, 5.9, 6.0 | 5.2, 4.9, 5.8 | 2 |
| From the fourth | 4.1, 4.2, 4.3 | 4.3, 3.6, 2.8 | 1.5 |
| The calm port, cores | 0.59, 0.52, 0.55 | 0.45, 0.44, 0.45 | 0.27 |
| Events never acknowledged, of 1.36 million | 1,943; 0; 0 | 22,855; 10,612; 12,664 | |

The generator added up to 1.8 s to a storm, and called four of the six first storms spoiled, and the one of 2.8 s. The calm phase overlapped [the rehearsal](cold-code.md#a-rehearsal-on-the-real-logs). No publish was refused while viewers returned. The other phases' counts were not kept, so the last row is not traced. The cold start on six shared cores is the suspect.

| Thousands of deliveries a second, with a p99 under 100 ms | 0.5.0 | This release | NATS | Nchan | Median over NATS's best | Goal |
|---|---|---|---|---|---|---|
| Mixed | 86, 95, 70 | 97, 96, 85 | 57, 33 | 38, with gaps | 1.67 | 2 |
| Many small topics | 68, 69, 68 | 58, 69, 70 | 69, 48 | 40 | 1.00 | 1.25 |

At 20,000 deliveries a second, a mixed delivery cost 56, 54 and 55 µs, against 49, 49 and 50 with 0.5.0. With many small topics the two builds were alike. Lantern lost no acknowledged event in any run.
