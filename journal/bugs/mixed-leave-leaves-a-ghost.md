# During an upgrade, a member who reconnected and then left stayed listed

**Found by** a model testing the upgrade from 0.6.0 on real processes. It was never released.

**How it showed.** The lane's leader was upgraded, and a gateway was not. A member's connection broke, and it joined again on the gateway and left. It stayed on the roster for 27 s.

**Cause.** The fix that gave each tab one entry ended earlier connections only on a `Leave`, which 0.6.0 never sends. So the lost connection showed again once the later one was withdrawn. The simulator missed it because its senders all run this release's code.

**Fix.** An entry remembers the latest connection that went while it was in use, and that ends the earlier ones that are lost. One that expires, or whose sender lapses, ends nothing.

**Not chosen.** To take each such withdrawal for a leave. A sender also withdraws its members when it starts afresh, and a leave would then end the connections that it names again.

**Tests.** `OlderSendersTest`, with a mutant.

**Cost.** One more reference in each entry.
