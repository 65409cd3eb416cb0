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

## Policing

Only trying TCP can tell a limit on UDP from a limit on everything.

| Option | |
|---|---|
| Move to TCP when UDP loses packets | The relay slows down at a policer, so little is lost. And at 10% stray loss UDP was at most 0.5 s late, in one run, so moving would do harm |
| Move for a few seconds when the sender is behind, and compare | Every datagram depends on the carrier that is being tried, and again at each look back |
| Send padding on TCP | Safe, but needs a rate of its own, and helps nobody meanwhile |
| Send each datagram both ways | Chosen, and the only one built |

The copies hide UDP's losses from the relay, so it raises its rate by itself, and the carriers part. The same trial
finds the way back. Its price is a second copy for some seconds, so it is not started where TCP meets a queue. With a
link or an egress capped at 60% of the feed, TCP carried 5 kB in 40 s: there was no trial. With a policer on all
traffic it carried 850 kB, and the session stayed on UDP. Each of those is one run.

## What I got wrong

- The rate that UDP reached alone included the second in which the policer began, so TCP could never beat it.
- Six seconds seemed plenty for a trial. At 200 ms each way TCP takes three to finish its slow start and the relay
  three more to rise, and one run in three missed. A trial is now 4 s and 20 round trips, and three of three moved.
- After a cut on TCP a feed sometimes crawled for exactly 10 s. I suspected BBR. It was the old connection, which came
  back just before its replacement and delivered datagrams that were 10 s old. The receiver took that for the round
  trip, and held its rate for one. A connection that stops answering is now reset.
- Searching every 30 s made a session with one large datagram every 5 s send seven times the reports and probes.
  A search now also waits for traffic that would gain from it.

## Not solved

A host that is reverted with its memory repeats nonces until its next connection. A nonce made from the payload would
end that, but the JDK has no such cipher. Keys now expire, and an old one is refused once a newer is in use, which
bounds the time in which a repeat could be used to forge.
