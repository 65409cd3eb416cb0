# The harder target

None of its six rows had been run. Four fit one region of 40, with four small homes that supply the rest of the feed: the layout `one-region`, 96 hosts and 405 cores. One machine cannot answer them, since 40 replicas at the full feed need about 80 cores before any load is made.

**The questions for one region,** asked first of `a45123be` so that there is time to mend what breaks:

1. Is there a step in p99 or memory when logs of 20 million topics begin to expire? Do viewers with 9-minute-old cursors get back within 30 s?
2. Can every replica be upgraded from 0.5.0 at peak, and half be taken back, with no refusal?
3. What happens when a zone dies in a storm, beside a flood?
4. Does a replica carry 16,000 viewers?

The same hosts then run the newest build with eight lanes and with two, and 0.5.0 as the control that the last runs lacked.

**The questions for five regions,** which one region cannot show: where do a lost region's viewers go, and how soon? What does a region with a third of the load do to the rest? That cluster also repeats `five-regions.yaml`, with load hosts of six cores, since [the last run](five-region-runs.md) was spoiled.
