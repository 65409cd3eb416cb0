# A region that was cut off while a home shrank was not fed after the link healed

**Found by** a model that was testing the operator's tools, on real processes.

**How it showed.** Lisbon went from seven replicas to three during the cut. A minute after it healed, Sydney had none of Lisbon's new events.

**Cause.** Two guards waited for each other. Sydney's stale copy showed seven voters, so it refused the file. With the old file in force, it took no entry from a home that listed three of seven.

**Fix.** A replica holds a file against another home's voters only while that home is not cut off. [What is in force](../../design/settings.md) has the rules.

**Test.** `MissedMembersTest`.

**Cost.** A region that is cut off from a home now takes a file that lacks some of that home's voters by mistake, as a restart always did.
