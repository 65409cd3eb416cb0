# A short `retention` dropped a dead leader's members early

**Found by** the model that fixed [dead-leaders-members-go-early](dead-leaders-members-go-early.md), as what that fix left.

**How it showed.** With `retention` under 10 s, a dead replica's members left the quiet rooms that it led after 5 s, and not 30.

**Cause.** A new leader starts from the stored roster. To keep that from expiring, it would have had to be stored up to twice a second, so it was left to expire.

**Fix.** It is stored again every 5 s, and a new leader reads it as a replay under way does. Such a read gets an expired event while that is on disk, which is for at least 15 s.

The first version also stored the empty roster of a room that everyone had left, for as long as their leaves were remembered. `RostersTest` caught that. An empty room is now stored once, whatever the `retention`.

Storing rosters as kept values was not built. A project whose own values had used up its share would then have got no rosters.

**Cost.** With such a `retention`, each quiet room stores one roster every 5 s. Clients are not sent those.

**Tests.** `TabVersionsTest#soTheyDoHoweverShortTheRetention` and `evenWithTheShortestThatIsAllowed`. `RosterJudge` no longer excuses it.
