# After a cut, old heartbeats made a stale page say `live`

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** The outbox relay died during a cut. When the cut healed, the page was `live` for 11 s with an old card.

**Cause.** A heartbeat was dated by its arrival, unless it was part of a replay.

**Fix.** While its home is not `live`, it is dated back by the page's lag, and by the 2 s since that was reported. If the lag is unknown, it does not count. Ignoring all such heartbeats would have blamed the outbox for a home that is only a little late.

**Test.** "a heartbeat that comes while its home is cut_off" in `heartbeat.test.ts`.

**Cost.** After a cut, a page may say `lagging` until the next heartbeat, for up to 5 s.
