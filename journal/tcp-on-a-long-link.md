# TCP on a long link, and a full link that passed for a small one

## Socket buffers

Where UDP is blocked, one connection carries a pair's feeds. At 300 ms it carried 72 Mbit/s of a feed of 144, since Linux grows a send buffer to 4 MiB. The shipped settings raised a limit that applies only to a buffer which is asked for. And the receiver's buffer was fixed at 8 MiB, below what new kernels grow it to.

Each end now asks for 16 MiB, unless the kernel's own sizing would get more. Real processes, one run each:

| Send buffer | Receive buffer | Carried, Mbit/s | Lag after 45 s |
|---|---|---|---|
| 4 MiB, as it was | 8 MiB | 72 | 31 s |
| 32 MiB | 8 MiB | 124 | 19 s |
| 8 MiB, as `wmem_max` of 4 MiB allows | Up to 32 MiB | 128 | 18.6 s, and `lantern status` named the buffers |
| 32 MiB | Up to 32 MiB | 162 | 0.4 s |

`90-lantern.conf` gives both 32 MiB. The machine's `wmem_max` could not be raised, so the last row got its buffer from `tcp_wmem`. A send buffer of 8 MiB should hold 220 Mbit/s. But once it is full, Linux wakes the writer only when a third has drained, and the link's rate control probably takes that stall for a queue.

## A full queue

A queue that is limited in bytes drops a probe of 1,200 bytes, and has room for its escort. Two of those moved a link to TCP for `small_packets`. Behind a queue it now takes 25. With ten, one replica still moved in one of four rounds on real processes. An escort of three middling packets would need no look at the queue, but an older receiver would misread it.

## Policed UDP

[A patch](policed-udp-tried-sooner.patch) starts TCP's trial after one period with over 25% loss and no queue. It passes the marked test of `known-policed-udp`, and fails three others. One of those requires a sender to be left alone whose share goes from 20 to 30 to 45, while the marked test requires a move at 25, 40 and 60. Both cannot hold by rates and loss alone, so the patch is not in.

`known-thin-link` is unchanged: on real processes a link of 50 kB/s left its region 40 s behind after 40 s. Nothing was built for it.
