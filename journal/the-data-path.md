# The data path of a replica of 40

## The problem

Taking and cutting slices, applying, the log, the segments and the index took 0.29 of a replica's 0.97 cores. The goal was half. **With eight lanes that was missed.** With [one lane in four columns](columns-of-whole-homes.md) it was nearly met.

## On real machines

Each column is one run of a calm region of 40, in cores. The later two are of fba52053, on other hosts, and are rounded to a hundredth.

| Thread | Before | 8 lanes | 1 lane |
|---|---|---|---|
| Taking slices | 0.092 | 0.07 | 0.06 |
| Applying | 0.079 | 0.07 | 0.04 |
| Cutting slices | 0.032 | 0.03 | 0.03 |
| The write-ahead log | 0.045 | 0.03 | 0.01 |
| Writing segments | 0.015 | 0.05 | 0.01 |
| The rollback guard | 0.011 | Under 0.005 | Under 0.005 |
| The index | 0.009 | 0.02 | 0.01 |

The run with one lane refused 9% of its publishes, so it carried that much less. Writing segments was dear only in the first run on fresh hosts, here and below. The likely cause is that a virtual machine pays for the first touch of each page of its cache.

## On one machine

`bench/regions/columns` ran three times each way on 32 cores, in turns. "Off" lacked the changes below, except the sweepers'. The host was noisy, and the first run did not keep up.

| | Off | On |
|---|---|---|
| The data path, cores | 0.408, 0.324, 0.309 | 0.286, 0.305, 0.344 |
| Taking slices | 0.090, 0.078, 0.075 | 0.065, 0.071, 0.075 |
| Its wake-ups a second | 294, 385, 394 | 190, 185, 187 |
| Applying | 0.103, 0.089, 0.077 | 0.077, 0.084, 0.091 |
| Writing segments | 0.074, 0.015, 0.015 | 0.016, 0.017, 0.019 |
| The rollback guard | 0.013, 0.016, 0.014 | Under 0.004 |
| The client port | 0.506, 0.349, 0.319 | 0.364, 0.419, 0.469 |
| All wake-ups a second | 4,235, 6,032, 5,716 | 3,484, 3,281, 3,060 |
| Delivery p99, ms | 2,605, 101, 74 | 172, 124, 132 |

## Each change

No run had one change alone. Each figure comes from the thread or the function that only that change touches.

| Change | Gain | Verdict |
|---|---|---|
| The rollback guard writes at most once in 90 ms | 0.01 core, and about 1,000 wake-ups a second of its own | Kept. It can now miss a snapshot from a killed process's last 0.1 s |
| [One dictionary for a home](one-dictionary-a-home.md) | Against a profile of 0.5.0 on real machines, zstd fell from 46% of taking slices to 34%, and from 30% of applying to 24%. That is about 0.025 core | Kept |
| No sweeper is woken for an empty crowd | In 0.5.0 the threads for old cursors took 0.018 core in a storm of recent ones. They now take under 0.005 | Kept |
| A replica takes all its sources' slices together, once a beat | It halved that thread's wake-ups. The dictionary explains nearly all that the thread saved, and the client port saved nothing | Built in f67c5978, and removed. It adds up to 10 ms to an event, and p99 was worse in the runs that kept up |

The wrong guess was that wake-ups were the price of taking slices. Over half of that thread's time is work for each event.

## Looked at, and left

| | Why |
|---|---|
| Growing the table of idempotency keys, a fifth of applying | It grows only in a load's first five minutes. Larger steps would raise the memory for each key |
| Applying or slicing on the core thread | [A storm could then stop consensus](one-beat.md#applying-on-the-core-thread), and all of slicing takes 0.03 core |
| Syncing other homes' segments less often | That takes 0.003 core |
| Pages that are unpacked twice in a storm | Unpacking all pages takes about 0.03 core of a storm. Second unpackings were not counted |
| Statuses and positions only on change | Before the load began, both threads for slices took 0.03 core. Positions carry the lag, and statuses are how a silent source is noticed. Not built |
