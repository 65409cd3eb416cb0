# `lantern publish` stopped long before a byte that is not UTF-8

**Found by** a model that was testing the commands on real processes.

**How it showed.** It stored 593 of 1,000 valid lines, and named no line.

**Cause.** It decoded 8 KiB at a time.

**Fix.** It decodes each line by itself, and names the bad one.

**Test.** `PublishInputTest`.

**Cost.** None.
