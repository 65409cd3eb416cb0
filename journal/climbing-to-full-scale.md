# Climbing to full scale

The plan was one region of 40, then five of 8, then five of 40, fixing each fault on the cheapest
rung that showed it. The figures are in [earlier measurements](earlier-measurements.md); this is how we got there.

**One region of 40, on 2-core machines (4bd850b).** It took the whole feed and lost nothing, but
acknowledgements had a p99 of 2.3 s and deliveries of 4 to 8 s. The process used 0.8 to 1.0 core, and
the tunnel that carries a machine's traffic another 0.5. Lanes changed route about 700 times in three
minutes with no link fault, because a starved peer looked like a dead link. After the relay learned
to leave a parent only for a region that has more, it was 1 to 9 times a run. A sixth of the profile
was first touches of guest memory, so later runs fill the page cache once beforehand. We then hired
three cores and pinned the process to two, so that the tunnel is not charged to Lantern. The code and
the machines changed together, so the gain, to a p99 of 91 ms, cannot be split between them.

**The number of lanes (d5ace00).** One run of 20 s each, at 150,000 events a second:

| Lanes a home | Process, cores: median (most) | TCP segments a second: median, most | Ack p50, p99 |
|---|---|---|---|
| 4 | 0.48 (0.85) | 36,000, 94,000 | 14, 79 ms |
| 8 | 0.57 (0.87) | 41,000, 70,000 | 16, 91 ms |
| 16 | 0.75 (0.91) | 45,000, 65,000 | 23, 116 ms |

Four is cheaper for the median replica, but the busiest is what saturates, and it sends a third more.
Sixteen passes the 0.7 core at which keeping everything everywhere would be in question. We kept 8.

**The longest link.** Only Lisbon to Sydney had a p99 of 550 to 800 ms, even at half the rate. We
guessed credit, then packet loss. The machines' kernels default to BBR; an emulated link showed the
same tail under BBR and none under CUBIC, so links now ask for CUBIC. At full scale the pair went from
about 560 to about 390 ms at 75,000 events a second, in runs that differed in other ways too. The
price may be slower recovery from loss: after a 60 s cut, one home took minutes to catch up
([catching-up.md](catching-up.md)).

**Five of 8.** 400,000 viewers on six generator machines collapsed, and 200,000 did not. The limit was
each generator machine's tunnel. In the collapsed run 661 of 2.4 million subscriptions were still
behind after 45 s, and falling; later runs wait 120 s, and all have reached zero.

**Five of 40.** With 56 generator machines the same limit came at about 3 million deliveries a second.
Evening out the regions did not help, and a quarter fewer deliveries did. Two runs that could not
succeed took about a fifth of the machine time; a minute of each would have said as much. What we
still lack is the replicas' own ceiling, which needs a real network.

**Found by accident (c27d1bf).** Between two runs, five replicas of a region of eight were wiped, and
the other three a few seconds later, when the five had begun to copy their history. With all eight
up, the lanes then formed again every few seconds, and no replica became ready in 95 s. Regions that
were wiped all at once formed normally. The newest log left was a half-made copy: it won each
recovery, and could give nobody its heads. Such a winner now drops the lane, which then starts a new
epoch. The simulator had never lost more than a minority of disks at random; a scenario now does.
