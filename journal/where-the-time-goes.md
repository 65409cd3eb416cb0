# Where the time goes

## Questions for real machines

1. Does a load host of four cores carry 20,000 viewers, storm included, or does it need six? Five regions need that many on each. The network is a tunnel whose cost one machine cannot show. Eight replicas and four load hosts answer it.

   **Six.** ba699b99 ran once, with two load hosts of each size. In the storm, timers ran 79 and 146 ms late at the p99 on four cores, and 11 and 12 ms on six. The generator's own part of a return was 1.5 and 3.0 s, against 0.3 and 0.4. The generator takes one core, and the tunnel 1.6. It cost 4 core-hours.
2. What does a replica of 40 take with two lanes, and with eight? Do ten starved hosts still make the region late, and are a heal and the death of 13 no slower? One machine holds 16 one-core replicas with no distance between them, so it cannot say. One region of 40 can, beside ba699b99 on the same hosts.
3. Where does the time go at the full size, and what breaks there? Only five regions have five large homes, and links that fail one at a time.
