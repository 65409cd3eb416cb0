# `lantern status` did not name a process whose file had old addresses

**Found by** a model that was testing upkeep. It replaced a region's machines one by one, and one gateway missed the new files. Status found no problem until that gateway reached no replica.

**Cause.** A file's id leaves addresses out, since regions may reach each other through proxies.

**Fix.** Each process also reports `machines_id`, a digest of its file's admin addresses, and status compares that too. The file's id is unchanged, so it still matches that of 0.6.0.

**Test.** `OtherFilesTest`. It had changed only a peer address, which `AdminTest` rightly requires to make no difference. It now changes the machine's three addresses.

**Cost.** Files that differ in their admin addresses on purpose now show as a problem. One that differs only in a peer or client address is still not named.
