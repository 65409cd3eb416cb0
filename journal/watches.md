# Watches

[The guide](../docs/guides/live-widgets.md) has the API, and [the design notes](../design/client-port.md#watches) the mechanism.

## The problem

A widget was blank until its topic's next event, and a page that had been offline replayed every event that it had missed, though it needed only the last of each topic.

## Choices

None of these alternatives was built or timed. They were weighed by reading the code.

**Where the newest frame is kept.** The first idea was that each feed holds its last frame while it has watchers. A frame can be 256 KiB, and a connection can watch 1,000 topics, so that memory had no useful bound. A held frame would also outlive its event's expiry. One cache for each thread, bounded in bytes and in age, has neither fault. Its price is a read for a watcher that comes over 1.5 s after the last one.

**When a watch is answered.** Answering at once looked quicker. But the connection's first status follows the answer, and a watcher that still lacks its value has an unknown lag. Every new page would have shown `lagging` for a moment. So the answer waits for the value, as a subscription's waits for its first page.

**How `last` finds its start.** The index could name a topic's oldest unexpired event, but that needs a new request between gateways, columns and replicas. Halving needs only the read that exists, and works against replicas of 0.5.0 too. It costs up to ten more reads of one event, and only when some of the events asked for are gone.

**A page that both watches and subscribes to a topic.** A connection has one stream of each topic. The client could feed its watchers from the subscription, but they would then replay a backlog, and miss kept values. It opens a second socket instead.

## A wrong guess

`watching` was to carry only the head. A client that returns with cursor 5 and is told of head 3 cannot tell a replica that is behind from a new epoch, and in the second case it must not say `live`. So the frame names its epoch.

## What the random seeds found

Each random run now has a watcher. The first thousand seeds found three faults that the unit tests and the real processes had not:

- A subscription whose first answer was a reset could [change its epoch silently](bugs/reset-subscriber-changes-epoch-silently.md).
- Answering a watch could read a head from disk on the port's thread.
- A watcher that was ahead of its replica waited only for the replica's next epoch. A replica that was two epochs behind then sent it a value of the one between.
