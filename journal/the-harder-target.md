# The harder target

None of its six rows had been run. Four fit one region of 40, with four small homes that supply the rest of the feed: the layout `one-region`, 96 hosts and 405 cores. One machine cannot answer them, since 40 replicas at the full feed need about 80 cores before any load is made.

**The questions for one region,** asked first of `a45123be` so that there is time to mend what breaks:

1. Is there a step in p99 or memory when logs of 20 million topics begin to expire? Do viewers with 9-minute-old cursors get back within 30 s?
2. Can every replica be upgraded from 0.5.0 at peak, and half be taken back, with no refusal?
3. What happens when a zone dies in a storm, beside a flood?
4. Does a replica carry 16,000 viewers?

The same hosts then run the newest build with eight lanes and with two, and 0.5.0 as the control that the last runs lacked.

**The questions for five regions,** which one region cannot show: where do a lost region's viewers go, and how soon? What does a region with a third of the load do to the rest? That cluster also repeats `five-regions.yaml`, with load hosts of six cores, since [the last run](five-region-runs.md) was spoiled.

## One region

Each table is one run, with times in ms. `zone-lost.yaml` lost nothing, and missed every goal. The flood alone, in `away`, had other projects refused.

```
  phase      p99  worst 5 s  ack p50  ack p99  refused  dropped  99.9% back  generator's: p99   back
  warm-up  2,392      3,441       32    2,097   63,081   10,964           -               571      -
  calm       346        467       27      179        0        0           -                40      -
  away     3,342      6,521       30    2,032   98,665    3,641           -               530      -
  return   2,073      4,719       25    1,704  136,273   75,329      34,865               989  2,966
  after    1,221      1,303       28      987    1,012        0           -                87      -
```

`old-cursors.yaml` was started, but I left the hosts unattended, and they were taken back with its result. That cluster cost 280 core-hours. The upgrade, 16,000 viewers, two lanes and the control never ran, and nor did the uneven world.

## Five regions

`d09e8de6` played `five-regions.yaml`, and never became calm. The worst hosts lost over 2 of their 4 cores to other tenants, against 1.4 when the run before was calm. That build also has [dearer moves of leaders](the-price-of-a-move.md) and [commits off the beat](commits-off-the-beat.md). With no control, neither is cleared.

```
  phase           p99  worst 5 s  ack p50  ack p99  refused  dropped  99.9% back  99.9% moved  level after  untouched: worst 5 s  refused  dropped  generator's: p99    back    by it
  cold          4,030      4,030    1,597    4,358   32,346    4,271           -            -            -                     -        -        -             1,420       -  SPOILED
  warm-up      10,486     14,156      561   11,403  311,612  128,973           -       40,894            -                     -        -        -             1,143   7,569        -
  calm         12,386     14,221      274   12,911    6,384   79,853           -            -            -                     -        -        -             3,140       -        -
  flap          7,602     10,355      111    4,948        0    8,768           -            -        never                10,355        0    8,768               508       -        -
  return        5,308      5,702      432    3,244        0    8,293      64,750            -            -                     -        -        -             1,963   6,554  SPOILED
  after         9,830     11,665      403    7,537    8,910  104,181           -      139,461            -                     -        -        -               192  15,270        -
  burst        20,840     25,559      379   10,551  859,049  177,607           -      140,509        never                25,559  859,049  177,607               564  16,581        -
  after-burst  28,967     31,719      250   16,515   81,547   36,183           -      111,673            -                     -        -        -               404   7,995        -
  stalled      41,419     50,594      237   15,139   17,247   56,275           -      111,149            -                     -        -        -             1,389   7,602        -
  cut-off      50,332     70,779      144   21,365        0   46,361           -       87,032        never                44,564        0   44,358               125   7,471        -
  healed       43,254     57,147      167    7,406   42,066   46,159           -       22,413        never                32,113   16,981   41,440               255   1,098        -
```

![Latency through the run](plots/five-regions-d09e8de6.svg)

It then played `region-lost.yaml`:

```
  phase        p99  worst 5 s  ack p50  ack p99  refused  dropped  99.9% moved  level after  untouched: worst 5 s  refused  dropped  generator's: p99    back
  warm-up    5,014      6,128      107    2,998      935   29,078            -            -                     -        -        -               658       -
  calm       4,915      5,833       95    1,647        0    2,012            -            -                     -        -        -               241       -
  lost      11,665     23,069      163    3,146   21,926  557,092       97,518        never                 7,078   21,926  157,613               965  13,042
  restarts  56,099     61,080      121    2,474    9,389   94,643            -            -                     -        -        -               294       -
```

**Both runs failed their check,** with 6 and 11 subscriptions `LOST`: behind at the end. The counts were still falling: 142, 16, 6 in one run, and 30, 30, 11 in the other. A viewer has about six subscriptions, and its timeout for opening doubles up to 160 s, while the runs waited 40 and 90 s. So one and two viewers were probably still dialling. That is inferred. The check does not record whether a viewer is connected, so a silent connection is not ruled out.
