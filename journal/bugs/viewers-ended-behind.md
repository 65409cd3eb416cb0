# Subscriptions ended behind in two full-scale runs

**Found by** the load generator, which reported 6 and 11 of 12.3 million subscriptions as `LOST` in [two runs](../the-harder-target.md#five-regions). It could not say whether their viewers were connected.

**What was wrong in the generator.** A page stops doubling its timeouts after 10 s of frames. A viewer did so only once that connection had ended, so after a storm it could sit on a dead one for 64 s, which is longer than one of those runs waited. It now has the page's rule (`ClientTimersTest`). It also describes each viewer that ends behind (`LyingServerTest`). A run fails in the same cases as before.

**The search for a silent connection.** Three replicas shared one core, with TLS and tokens, 16,000 viewers and 5,000 events a second. Nine tenths of the viewers left, and returned while twelve busy loops shared that core for 50 s. Other work was running on the machine's other cores.

| Waited at the end | Result |
|---|---|
| 40 s | 31,826 subscriptions were behind. No viewer that was described was connected, but that run did not yet put connected ones first |
| Up to 200 s | All 97,650 subscriptions were level after 108 rounds of the check, which are at least 1 s apart |

So the same report can be had from viewers that are only dialling, and no silent connection showed. That does not prove what happened at full scale. The next such run will say.

## On forty real hosts

Four runs of `surge.yaml` [ended with viewers behind](../stalls-that-pass-for-a-full-network.md#what-else-these-runs-showed), 25 to 45 s after 13 replicas had been killed. The generator described about 3,000 of them. All were dialling, or waiting to, but for 11 that were subscribing in the two runs that waited least. None had a silent connection.

In the first run they had dialled 12 to 18 times. 17 of the 27 survivors had reached their 18,796 sockets, which is what a limit of 20,000 files allows. **A full replica stays ready,** so a balancer that takes the emptier of two draws two full ones four times in ten, while the viewer's waits grow to 10 s.

Making it unready was not tried. That would also take its publishers away, and a region that is full everywhere would have no ready replica.
