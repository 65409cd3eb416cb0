# A longer time that no log has yet is lost with a replica's record (open)

**Found by** `scripts/simulate` with `settings`: seeds 950079, 950096, 950117 and 950121.

**How it showed.** Each broke "a config file deletes nothing before an order". A replica had taken up a file with a longer `retention` or an added region. It then lost its record, or went back to a backup, and started on the former file. It went back to what its home's log said. In one seed the log had committed the change half a second before, and the traces suggest that the replica had yet to hear of it.

**Cause.** A longer time is in force on a replica before its home has committed it, and until then only that replica's record and file have it. Nothing is deleted sooner than the log says.

**Test.** Marked: `LoggedSettingsTest.aLongerTimeThatOneReplicaHadOutlastsItsRecordAndItsFile`.

**Why it is open.** No fix has been tried. With the record and the file both gone, the replica has nothing to go by. If a longer time waited for the log, a home with no majority could not be told to keep its events longer.
