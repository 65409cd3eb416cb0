# Stale receipts voided a cut-off region's hold

**Found by** a model following up earlier testers' leads.

**How it showed.** A home changed epoch while another region was cut off. That region came back well within `max_hold`, and its viewers were told that events had expired.

**Cause, fix and cost** are those of [old-receipts-expire-new-events](old-receipts-expire-new-events.md). An absent region's receipts never age out, so it seemed to have everything until the new log passed the old one's end.

**Test.** `StaleReceiptsTest#aCutOffRegionHoldsTheNewHistoryFromItsStart`.
