# A leader on a slow host wrote only no-op entries

**Found by** a model that simulated oversold hosts, looking for the cause of [slow full-scale runs](../five-region-runs.md).

**How it showed.** While every host's threads waited up to 150 ms for a processor, a home refused 100 of 100 publishes in 10 s. Its lanes went on committing.

**Cause.** A batch is numbered once the entry before it has been applied. A leader with a batch waiting still wrote a no-op entry 300 ms after each commit. If applying took longer than that, the next no-op entry was always there first. 0.5.0 has the same rule.

**Fix.** Each no-op entry that overtakes a batch makes the next wait 300 ms longer, up to 900 ms. One that overtakes nothing ends that.

| Threads wait up to | Stored of 100, after the fix |
|---|---|
| 100 ms | 100 |
| 150 ms | 95 |
| 200 ms | About 40 |
| 300 ms | 0 |

The last row was not traced. Each step of a commit then waits up to 600 ms, and a publish must be written within 3 s.

**Wrong guess.** That `Sequencer` abandons each batch for its oldest publish's deadline. A margin that doubled with each late batch stored nothing by itself, and no more beside the fix, so it was not kept.

**Cost.** While a leader's workers are that slow, its lane's reported lag can be 600 ms higher.

**Test.** `OversoldHostsTest`, which now asks for most of the load, and not for one publish.
