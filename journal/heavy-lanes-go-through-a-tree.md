# A heavy lane goes through a tree

## The problem

On a real region of 40 with two lanes a home, a puller's host sent about 110 MB/s, counted on all its interfaces, and 17 while the region was cut off. It sent nine copies of a lane that carried half a home.

## Options

| Option | Verdict |
|---|---|
| Every lane through three forwarders | It adds a hop to light lanes, which need none |
| By the count of lanes | A hot lane of eight is as heavy as a calm lane of two |
| **By the lane's rate, over 1 MB/s, on the tree that backlogs already use** | Chosen |

In the simulator, with ten keepers and a lane of 1.5 MB/s, the busiest host moved 10.2 times the feed before, and under 4.5 times after. It has not run on real machines.

## What it costs

Six keepers of ten get the lane a hop later. They watch their forwarder, so one that freezes is left after 0.4 s, and one that is sick as soon as it says so. Until then its two followers wait for it.
