# Electing among forty busy replicas

## The problem

When 19 of 40 replicas lost power under load, the slowest acknowledgement took 10.8 s. The simulator
said 0.7 s, because its replicas answer at once. Giving each an fsync of 1 to 40 ms, and up to 50 ms of
delay on all that it receives, reproduced it.

Simulated milliseconds until all 8 lanes store a publish again, as median and worst of 8 seeds:

| Of 40 | Before | Room for batches | And ranked elections (92eb652) |
|---|---|---|---|
| 1 loses power | 990, 1,450 | 870, 990 | 850, 960 |
| 13 are killed | 990, 2,090 | 500, 550 | 530, 590 |
| 13 lose power | 1,610, 3,350 | 980, 1,670 | 930, 1,010 |
| 19 are killed | 3,710, 13,470 | 1,360, 3,200 | 750, 850 |
| 19 lose power | 2,590, 22,980 | 1,630, 3,310 | 1,050, 1,090 |

## The wrong guess

We blamed split votes, and rebuilt the election first. The worst case for 19 fell to 3.8 s, but one
seed still took 12.7 s, in a lane whose leader had never failed. With a bare majority a commit waits for
the slowest survivor. Once that took longer than the 100 ms between no-op entries, the leader wrote the
next no-op in the turn that the last committed, before any batch could be ready, again and again. The
wait now counts from the commit. That was most of the problem.

## The election

Followers used to stand 30 ms apart, which keeps them apart only while a round takes less than that.
With 21 left, any two candidates make each other fail. Now a collision is harmless:

- Of two pre-candidates, the one with the older log or the later turn gives way.
- A follower holds a pre-vote until it has given its own leader up, and helps nobody else just after
  it has voted.
- Each new candidate is told a higher term, so two that both go on do not split one term's votes.
- A round ends once it cannot be won, and does not wait for replicas that have gone silent.

Followers could instead promise themselves to the best candidate. We did not build that: one that can
never win, behind a partial cut, would hold their promises for ever.

What is left is 450 ms to notice the silence, and five round trips and four fsyncs in a row.
