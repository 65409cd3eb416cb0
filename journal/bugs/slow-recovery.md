# With many links capped, a region catches up too late (open)

**Found by** `scripts/simulate` with `recovery`.

**How it shows.** Seed 15114002 is live after 9.0 s of the 8.3 allowed, and 15115023 after 22.5 s of 14.3. That one's backlog did not end in 0.4.0, and now does. Of 22 other seeds, most of them chosen for having little room and run before [the ceiling on catch-ups](known-catch-up-holds-back.md), only 47074 was late, and it was 5 s behind before its cut. Both named seeds, and that one, have three replicas a region and cut off a busy home.

**What the traces show.** None of these was proved to be the cause.

- When the home returns, all its flows start at once and overflow its egress. The planner takes part of that queue for the links' own: in 15115023 it finds 230 to 441 kB/s on a link with no cap.
- It then moves lanes that are behind back and forth. One changed its parent in one region four times in 7 s, and stayed 9 s behind for 14 s.
- Lanes share a flow in equal turns, so the busiest end last, alone on their own trees.

**What was tried.** Turns in proportion to each lane's rate. 15115023 then passed with 1% to spare, and 15114002 took 9.0 s in place of 9.5. But of seven other seeds six took longer, so it was not kept.

**Test.** `HeavySeedsTest`, still marked.
