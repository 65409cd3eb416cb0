# Nothing showed that a region's last gateway was gone

**Found by** a model trying the console as a new user.

**How it showed.** The header stayed green and `status` said "No problems." while Sydney's board was dead.

**Cause.** A gateway that was told to stop was no fault, even the last.

**Fix.** `status` names it for 15 minutes. Under `lantern dev`, which knows its processes, the header is red for as long as none runs.

**Cost.** No file lists gateways, so `status` knows only of those that [a replica remembers](status-forgets-lost-gateway.md).

**Test.** In `console-slips.test.ts`.
