# Slow hosts are not full links

## The problem

With 40 replicas on oversold machines and no link fault, the planner moved lanes up to 655 times in six minutes. A dev
cluster on four cores listed five full egresses. The relay judged a link by delay and loss, and a starved host causes both.

`SlowLinkEndsTest` has each cause by itself: three regions, a feed of 4 MB/s, and hosts that take 40 ms a turn or stall
for 50 to 300 ms.

| Cause | Cure |
|---|---|
| A datagram bore the time at which its turn began | The transport writes the time as it leaves |
| The pacer forgot all but 20 ms of a late turn, so the sender made its own backlog | It keeps up to 200 ms, if it had bytes waiting |
| Time in the receiver's socket counted as a queue | See below |
| The socket's drops counted as loss | `SO_MEMINFO` has the drop counter. It is read only when a gap is found |
| One replica of 40 marked its region's link full, since queues were averaged | The lower median. A flow that waits far longer than that has no vote on loss either |
| The kernel or a tunnel is starved with the process | See below |

## Time in the socket

| Option | |
|---|---|
| The kernel's receive timestamps | Not built. Netty does not pass them on, and they are late too when the whole virtual machine is stalled |
| Subtract the time since the socket was last empty | Not built. On a thin flow that is the gap between datagrams, and a minimum filter picks the worst of the error |
| Take that time as a bound, and keep the last delay unless the bound rules it out | Chosen. A busy flow's estimate is exact, and a stall leaves it where it was |

## The starved tunnel

The first five cures (40b89a5) were not enough on 40 machines. Lanes were still replanned 27 times in a minute, and the
home that was 200 ms away was 12 s behind while the others were 1 to 2 s behind. Those machines' network is a tunnel in
user space, which is starved along with the replica. We guessed that it drops datagrams whatever is sent. Rate control
takes a loss of over 6% for a policer and goes to nine tenths of what arrived, so such a loss lowers the rate without end.
In the simulator a loss of 10% put Sydney 5.6 s behind within 10 s.

No socket shows this, but both ends already tell each other how long they have lately stalled. That much delay, and a
loss in proportion, are now put down to the hosts.

| 40 machines, other hosts each time | Planned moves under load | Flows held below their feed |
|---|---|---|
| 40b89a5 | 27 in 55 s | Not logged |
| dd6448f | 5 in 200 s, all of one lane | None |
| 8ec03d8 | 8 in 200 s, all of one lane | None |

Those last runs starve up to three hosts on purpose, and we did not trace the moves that are left. Much else changed between those builds, so the table does not show what this gained by itself. We never measured the
tunnel's loss.

The price is that a real cap is seen late while hosts stall. On eight saturated cores, a full egress was once found
only after 2.5 s, by its loss. We left that, since a false finding feeds an overload and a late one does not.

## Wrong guesses

- That stopping every replica for half of the time would show the fault on one machine. 2733247 passes that too, since
  the kernel goes on running.
- That a median alone would excuse one replica's full network card. That replica was the only one that asked a second
  region for repairs, so its losses were all that link's.
- That setting aside a flow with a long queue would then do. It failed on 5 seeds of 8: the queue had drained when the
  loss was told, or had stood for so long that it counted as the path's delay. Both now count as being held up.
