# Commits off the beat

[The five-region run](reading-the-five-region-run.md) and `bench/regions/small-region` showed three regressions against 0.5.0.

## Acknowledgements

Among 40, p50 and p99 had gone from 47 and 111 ms to 74 and 272. The goal was 25 and 60. A publish waited for the 10 ms beat at its door, its leader, a forwarder, the followers, and its door again.

The simulator ran 16 replicas with two lanes, at 7,400 single publishes a second. Each row is one seed, and processor time is free there.

| | p50; p99, ms |
|---|---|
| Before | 27.4; 39.6 |
| Sockets are read every 2 ms while a home lane's last entry is a batch | 18.7; 31.2 |
| And the door collects publishes every 2 ms (chosen) | **14.6; 24.0** |
| A control with one region, which has no columns and reads input as it comes | 13.5; 23.6 |

Hurrying only forwarders and waiting doors was not built, since under load every replica is one of those. Whole turns stay on the beat. The price is more fsyncs and short turns. It was not measured; [the earlier runs](one-turn-a-beat.md#on-40-real-hosts) suggest up to 0.05 cores.

## A late leader

A follower that took 200 ms was sent to directly for 3 s. When the leader was the cause, that was all 39. Three rules now bound this:

- A follower is late only if it also takes twice as long as its forwarder.
- When nobody is prompt, followers that lack the entry replace the forwarders.
- Nobody is slow before twice the time of the last commit.

`ForwardingTest` delays all that a leader sends by 240 ms. With the first two rules it still sent 26 copies of one entry. The guess that old forwarders were being chosen again did not explain that. The third rule brought it within the test's limit of 12. The first late entry is not bounded, since it looks just like six frozen forwarders. A follower that is silent for 400 ms is also still sent to directly.

## Three replicas

Workers had been allowed to end the core's nap. In one run of each build, the core thread woke 2,297 times a second and took 0.221 cores, against 1,476 and 0.185 in 0.5.0. No other thread had grown by more than 0.003. Nothing ends a nap now.

`bench/regions/small-region` then ran in turns on eight of 32 cores, with an idle dev cluster on the rest. The newer build has the release's other changes too. Its host took much time from its first run.

| | 6e6832d5 | d09e8de6 |
|---|---|---|
| Cores of all three; the goal was 0.5 | 1.22, 1.26, 1.30 | 1.40, 1.17, 1.23 |
| Over the floor in that run | 8.8, 8.0, 7.5 | 5.7, 6.7, 7.9 |
| Acknowledgement p50, ms | 11, 11, 11 | 10, 9, 9 |
| Acknowledgement p99, ms | 21, 21, 23 | 23, 17, 16 |

So the cost is level with 0.5.0 again, and the goal is missed.

## Not built

Warm code for leading on heirs, [silence when idle](idle-lanes.md), gathered acknowledgements, and preparing a batch while the last one syncs.

## Idle

`bench/regions/idle dev` and `bench/regions/idle 40` ran side by side on 32 cores, after only 25 and 20 s of warming up. One run of the newer dev cluster gave no figure, and its error was not kept.

| Cores | 6e6832d5 | 00c334bc | Goal |
|---|---|---|---|
| A replica of 40 | 0.33, 0.32, 0.29 | 0.22, 0.19, 0.22 | 0.04 |
| The same without its compilers | 0.23, 0.23, 0.22 | 0.16, 0.15, 0.16 | |
| The dev cluster | 4.04, 4.72, 3.98 | 4.46, 4.44 | 1.0 |
