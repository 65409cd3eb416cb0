# A replica that lost its record erased its copy of a new region

**Found by** `scripts/simulate 8400007 1 settings`, which broke "a config file deletes nothing before an order".

**How it showed.** A region had just been added. A replica lost `in-force.yaml`, and started on the former config file. The record that it borrowed lacked the new region too. In that seed it had no copy to lose. In a scenario where it had one, the copy was erased 4 minutes later, with no order. No home lost an event.

**Cause.** The disk spared unlisted homes only while the record was lost, and a borrowed record counts as known.

**Fix.** The disk also spares them while the replica's own log lists a region that its record lacks. `lantern status` already showed that as a pending removal.

**Not chosen.** Refusing such a lender. A lost record sends no event to another region, so a home of one replica would stop feeding the others until an order.

**Test.** `BorrowedRecordTest`, and a mutant.

**What is left.** If the replica hears nothing of its own home's log for those 4 minutes, it still erases the copy, and makes it again once its file is mended.
