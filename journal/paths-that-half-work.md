# Paths that half work

## The problem

At an MTU of 1,380 or 1,390 a feed stalled for 15 s or for good. Packets were sorted into three classes of size, and
any packet over 1,300 bytes proved the class that reached to 1,500. At 1,280 the session stayed on TCP, and status
blamed a firewall. And where UDP was policed, packets kept arriving, so nothing moved: the relay slowed to the
policer's rate and fell behind without end.

All figures are from two regions of one replica in network namespaces, with events of 8,000 bytes, on a machine with
a load of 30 to 90 on 32 cores. They are three runs each. Only differences of seconds mean anything.

| The latest event | Before (6137135) | After (a7be983) |
|---|---|---|
| The MTU falls from 9,000 to 1,380 under a 6 Mbit/s feed | 2.9, 2.9, 5.3 s, and then on TCP | 0.5, 1.4, 1.4 s, on UDP |
| UDP is policed to 2 Mbit/s, for 25 s | 21 s and growing, in all three | 3.4, 3.6, 4.2 s (one commit earlier) |
| Sent after a 10 s cut, to a region that only calls out, on TCP | 3.7, 3.9, 12.8 s | 3.3, 3.9, 4.2 s |

## Size

| Option | |
|---|---|
| Always 1,200 bytes | Nothing to get wrong, but seven times the packets where jumbo frames cross |
| Finer classes | The same fault, in a narrower band |
| A probe of full size with every report | Exact, but 8 kB a second doubles the traffic of a thin link |
| Ask for the largest packet that has arrived since a given one | Chosen |

Only the last was built. The receiver keeps the newest packet of each size, less those that a larger and newer one
covers, so its answer is exact and data serves as its own probe. All sizes are probed at once, since a binary search
would cost a round trip for each step.

RFC 8899 waits for three lost probes before it falls back. Here one lost packet is enough, if nothing as large came
after it. A busy feed always has a later one: it kept its size through a minute of 10% loss in `PathMtuTest`. A sparse
one falls back by mistake now and then, and loses nothing by it. That also took away a special case for cuts.

That search first made a path under 1,280 bytes slow to reach TCP: 3,000 ms in `SessionsTest`, where 6137135 took under
1,300. It waited for two whole searches, because a cut could have spoiled one. Now a tiny probe follows each probe of
the base size. A cut takes both, so two that arrive alone settle it within the first round trip, and the limit is 1,300
again. On real sockets status named the cause after 1 s in place of 2.5, three times each.

## Policing

Only trying TCP can tell a limit on UDP from a limit on everything.

| Option | |
|---|---|
| Move to TCP when UDP loses packets | The relay slows down at a policer, so little is lost. And at 10% stray loss UDP was at most 0.5 s late, in one run, so moving would do harm |
| Move for a few seconds when the sender is behind, and compare | Every datagram depends on the carrier that is being tried, and again at each look back |
| Split the flow between the carriers | Adds no bytes, but TCP's slow start makes its half late. The relay takes that for loss and asks again. Not built |
| Send each datagram both ways | Built first (a7be983), and removed |
| Send padding, in step with the datagrams | Chosen (1de36bd) |

Copies were attractive: they hid UDP's losses, so the feed recovered during the trial. But they were a second copy of
what had not been lost, which the promise of once per region forbids. An audit found that by reading, since the copies
were dropped below the counter of repeated bytes. Measuring it showed that they also caused repeats which the counter
did see.

Two regions, a 6 Mbit/s feed, 50 ms each way, one run each unless a range is given:

| | Copies | Padding |
|---|---|---|
| UDP policed to 2 Mbit/s: the latest event | 4.0 s | 3.0 to 3.9 s in four runs |
| The same: bytes that the relay got twice | 15,389 | 0 |
| All traffic policed to 3.6 Mbit/s for 30 s: bytes on TCP | 1,845 kB | 408 kB |
| The same: bytes twice | 277,021 | 0 |
| The same with five replicas a region: senders that moved to TCP, to no gain | 3 | 0 |
| The same: bytes on TCP, and bytes twice | 8,372 kB and 494,857 | 1,103 kB and 0 |
| 12% stray loss: bytes twice | 249,623 | 0 |
| UDP policed to a third of 16 Mbit/s, 200 ms each way: the latest event | 6.2 s, in earlier runs | 6.6 to 8.8 s in three runs |

The last row is the price: the feed gains nothing until TCP has won. Under a cap with a queue there was no trial.

Padding must be more than the flow, or TCP could not show that it is better. So the two carriers are no longer offered
the same load, and TCP could win by pushing others off a shared link, or because UDP was about to recover. Equal
padding on UDP would be fair, but would take half of a policer's rate from the feed. Instead TCP's own resends show
whether the link has room, and it wins only while UDP is still held at its old rate.

## Changing carrier

Going back from TCP, new datagrams on UDP overtook those that TCP was still resending. The relay asked for them again:
24,944 bytes twice, in one of three returns at 1% loss. The receiver now holds the new carrier's datagrams until the old
one is done, and the same script repeated nothing. Dropping the late ones would only have hidden the second copy, and
holding them at the sender would cost a round trip even when nothing is late.

## What I got wrong

- The rate that UDP reached alone included the second in which the policer began, so TCP could never beat it.
- Six seconds seemed plenty for a trial. At 200 ms each way TCP takes three to finish its slow start and the relay
  three more to rise, and one run in three missed. A trial now adds 20 round trips, and three of three moved.
- With padding, no link came back to UDP. The first period of a trial began before the padding did, and only UDP was
  short of those bytes. That period is now left out.
- After a cut on TCP a feed sometimes crawled for exactly 10 s. I suspected BBR. It was the old connection, which came
  back just before its replacement and delivered datagrams that were 10 s old. The receiver took that for the round
  trip, and held its rate for one. A connection that stops answering is now reset.
- Searching every 30 s made a session with one large datagram every 5 s send seven times the reports and probes.
  A search now also waits for traffic that would gain from it.

## Not solved

A host that is reverted with its memory repeats nonces until its next connection. A nonce made from the payload would
end that, but the JDK has no such cipher. Keys now expire, and an old one is refused once a newer is in use, which
bounds the time in which a repeat could be used to forge.
