# The gap between batches

A batch costs each replica some packets, wake-ups and a share of an fsync, whatever it holds. So a
replica of 40 cost nearly as much at 5% of the feed as at all of it.
