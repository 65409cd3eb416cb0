# A room of 40 showed a count of 118

**Found by** a model testing tokens and presence. Nearly all of a room's members reconnected twice within 30 s.

**Cause.** The leader compared copies only up to 100, as if no tab could have more than two. Past that it added them up.

**Fix.** The leader counts entries, of which each tab has one. A port thread also keeps only a tab's latest connection, so reconnects cannot take its part past 50.

**Tests.** `RosterPromisesTest.tabsThatReturnTwiceChangeNothing`.

**Cost.** Making a large room's roster now takes a pass over its named members. That was not measured.
