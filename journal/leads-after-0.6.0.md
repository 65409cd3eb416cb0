# Leads after 0.6.0

Models that tested 0.6.0 and its first fixes suspected these, and did not show them. Each comes from reading, unless it says otherwise.

| Area | Lead |
|---|---|
| Residency | A home that is rebuilt out of reach, during a pending widening, may widen every list. `Origin.isCopy` is also true of a new folder, so a record that was just inherited is distrusted |
| The hold | A replica that was long isolated, and leads within 5 s of a cut, may end it. Three tries held |
| Keys | A key ages from its batch's write, so a retry across a long outage may be stored twice |
| Cuts | After a power cut, a cut-off region of one may serve none of a lane |
| Lost homes | One that was replaced under other ids refused `keep` and `writer`, once. The runbook for lost files omits `form --accept-loss` |
| Revoking | Each retry of a library's `revoke` gets a later `before`. With its home down, an admin request once got a false "core thread does not answer" |
| Clients | Go's `WithKey("")` draws a random key. A Java listener that waits for another subscription's `started()` should hang. A hidden React `Activity` should skip events |
| The pulse | Old and new relays replace each other's `lantern_pulse`. Once, no pulse failed for 23 s after both had stopped |
| Lanes | One simulated replica refused 1,216 of 2,400 publishes with eight lanes, and 340 with one |

## Tests that a second reader found weaker

- `ConfigFiles` lets a list widen to the home's first file before any order, and does not check the replica's own file.
- `CloseNotifyTest`'s short record seems not to be short.

## Beside the redesigns for level 3

- A process that lags across the rise of the level may count skipped notices of 0.6.0 as taken. This is from reading.
- A replica's refill may loop again if its sender's hold stays at its limit, or its disk is over half full. No run reached that.
- In a move of eight replicas to eight, every old replica refused the new config file until it was restarted. The run was not finished.
