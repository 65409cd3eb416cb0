# A resume does not wait behind a flood

## The problem

Replays waited in one queue a lane, first come, first served, so that a storm reads the disk once
([storms](storms.md)). When 180 clients each replayed 1,000 topics, another client's resume waited
behind all of them, for seconds.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Round robin among connections | A resume of 6 topics waits 6 rounds of 180 reads, and the order by lane is lost |
| Virtual clocks, with credit for newcomers | Idle parties must be remembered, or a flooder whose window has drained counts as new |
| A quick queue for a connection's first few reads | A resume of 50 topics falls off a cliff |
| **Every read in two orders at once** | Two set entries a read |

The order by lane stays, and starves nobody. The order by rank puts the user with the fewest waiting
reads first, which is shortest job first with no memory of anyone who is not waiting. It is served
only while ranks differ, so a storm of equals still goes lane by lane.

Wrong guesses, both shown by unit tests:

- **One rank, the sum of the user's and the connection's when the read came.** A flooder's own new
  connection then waited for 2,048 reads. Users are now ranked by what they have waiting at the moment.
- **A second thread for recent reads by rank.** It had its own cache, so a hot topic was read three
  times. One thread now takes both orders in turn.

## Result

One replica on 8 cores of a shared machine, with about 125 events of 400 bytes in each of the 1,000
topics. For 15 s, a resume of 6 topics began 200 ms after the last had ended.

| | Resumes | Median | Worst |
|---|---|---|---|
| 0.1.1 | 10 | 7 ms, once the flood was over | 7,533 ms |
| Two orders, in two runs | 65 and 65 | 7 and 6 ms | 89 and 108 ms |
| The same with cursors two minutes old | 58 | 11 ms | 197 ms |

The goal was 100 ms. The flood got 9.3 GB in those 15 s before, and 7.6 and 8.1 GB after. The later
runs also had the client port's own page budget for connections with many topics.

The two orders have since given way to [lone reads and shared passes](sharing-a-pass.md).
