# `lantern config apply` counted a replica that had neither the file nor the order

**Found by** a model that was testing residency and changes of the config, on real processes.

**How it showed.** A machine came back with its old file while the command ran. The command said "Applied on every replica", and that machine went on serving a home that it was barred from.

**Cause.** After the order, the command asked only whether anything was pending. Nothing is, under the old file.

**Fix.** A replica counts only if it also has the operator's file. [What is in force](../../design/settings.md) has the rules.

**Test.** `OtherFilesTest.applyDoesNotCountItAsDoneThoughNothingIsPendingThere`.

**Cost.** None.
