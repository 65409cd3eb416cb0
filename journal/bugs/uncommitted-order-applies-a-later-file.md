# An order that never committed let a later file shorten a time

**Found by** `scripts/simulate 771005 1 settings`, and traced by a model.

**How it showed.** A follower had a file with a longer `retention`, and got the order for it. Its leader lacked that file, so nothing was committed. The follower then restarted on the former file, and its `retention` fell to the log's with no order.

**Cause.** An order may have nothing to commit. So a replica that gets one sets its record's version to 0, to make the record give way to the log at once. If the file was ahead of the log, the version then stayed at that before the log's last order. The replica took that old order for one that it had yet to carry out. By reading, a region that only this replica's file had added could have been removed in the same way.

**Fix.** The record gives way once, for the ordered file, and its version does not fall.

**Test.** `LoggedSettingsTest.anOrderThatNeverCommitsShortensNoTimeUnderALaterFile`, and a mutant.

**Cost.** None.

**A fault of the judge, found beside it.** Seeds 940023 and 940059 broke "no retention that is in force falls before an order". An emptied replica had borrowed a neighbour's record with a longer time, and started with the time of its own file and its log. The longer one had never been in force there. `SettingsJudge` now starts that check from the replica's own record, as `OrdersJudge` does.
