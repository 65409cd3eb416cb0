# Bulk work runs on threads that own lanes

## The problem

At 150,000 publishes a second on three replicas, one's core thread was 68% busy: a third of that compressing, a sixth numbering and a quarter applying. Heartbeats waited behind all of it, and more cores did not help. Applying also had no bound in uncompressed bytes: 43 KB of log became 200 MiB in one turn.

## The design

Each lane has an append thread and an apply thread, and gives each one job at a time, so there is no queue to bound. A turn's jobs run as one round, with one wake-up each way. Appending is apart from applying because it may read an idle topic's head from disk, and other homes' events should not wait for that.

While a batch is prepared, the leader may write a no-op, lose its term or change epoch. Rather than reason about each, the result carries what it was computed from (the history, the epoch and the count of applied postings), and is thrown away if that has changed by the time it can be written.

A tap's changes count against it until it says that it has taken them. Past its budget it is told only the newest head of each topic, and its readers replay from the log, which is already bounded. Stopping the apply thread instead would have let one stuck client thread hold up acknowledgements.

## What an event costs

SHA-256 was a wrong guess: all three together were under 4% of a replica, on a processor with SHA instructions. A key is now hashed once, and the digests stay, since a client must not be able to collide them. The leader hands its own events to subscribers without decompressing them, which was 5% of a single replica with every topic watched.

Not compressing at all was tried with a switch in `Packer`, once each on a busy machine. The append thread fell from 4.8 to 1.6 s in ten, but the core, collector and disk threads rose by 2 s, the process took the same 1.5 cores, and the folder grew from 1.2 to 2.3 GB. So events stay compressed.
