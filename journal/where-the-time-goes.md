# Where the time goes

## Questions for real machines

1. Does a load host of four cores carry 20,000 viewers, storm included, or does it need six? Five regions need that many on each. The network is a tunnel whose cost one machine cannot show. Eight replicas and four load hosts answer it.
