# The price of a move

## The problem

In [the five-region run](reading-the-five-region-run.md), one lane had five leaders in 10 s. Its first leader turned sick at a wait of 44 ms, while its collector was marking. Each heir was cold, and one was sick at 161 ms. That one then sent 3,070 viewers away. `Spreading` moved 32,756 viewers, and few of them reached the empty replicas.

Each rule moved work as soon as another host looked better. None asked what the move costs.

## What each change gains by itself

The first three rows are `HostJudgeTest`'s scenes, with waits like those in that run's logs. None of these changes had run on real machines when this was written.

| Change | Scene | Before | After |
|---|---|---|---|
| A leader among 16 or more needs 8 times the proof | It waits 50 ms for 2 s in every 30 | Sick after about 0.5 s, by the rule | Never sick |
| It needs 32 times the proof in its first 8 s | An heir with two duties waits 161 ms for 8 s | Sick after about 0.6 s, by the rule | Never sick |
| Such a leader does not count as starved | Its viewers lag 1,678 ms, against a usual 988 | The real one sent viewers away | It keeps them |
| A slight surplus goes slowly, and only while few arrive in its place | One replica of 40 is empty, and a model balancer takes the emptier of two | About 19,000 moved, by the rule | 1,170 moved, of which it gained 67 |

**The cost:** a leader that stays at 50 ms keeps its lane for up to 4 s, and one at 250 ms for 0.6 s. A starved leader's viewers leave that much later. Behind such a balancer, one empty replica of 40 fills only by ordinary reconnections.

## Options

| Option | Outcome |
|---|---|
| A slight surplus gets one slow try, and goes on if a fifth stay away | 5,841 moved, for a gain of 280. The replicas that had given up took the others' viewers, which looked like progress |
| Deleting `Spreading`, or never moving a slight surplus | Not built. A balancer that prefers the emptiest would then leave a new replica of 40 empty |
| A leader needs a fixed 4 s of proof | Not built. One that hardly runs would keep its lane as long |
| Excusing the collector's marking by name | Not built. Compiling and brief steal would each need a rule too |
| Letting a shared backlog excuse leaders again | Not built. The run with that excuse refused 39,000 publishes while healing, and the run without it refused none |

## Counts

No loop was added or removed, so the goal of one placement decision is still missed. [Seven loops](one-judge-of-hosts.md#counts) decide who leads, pulls and serves, and `Spreading` is an eighth. There are four more named constants.

## What is left

The refusals of a cold start were not mended at the door. In a later run on 40 hosts, 63,000 were refused from second 3 to 10, while the acknowledgements' p99 stood at 3 s. That is a publish's deadline, so a wider window would only have made the refusals later.
