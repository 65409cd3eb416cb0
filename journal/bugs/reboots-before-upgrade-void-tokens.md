# Reboots in turn can count as an outage of every home

This is open.

**Found by** a model that was testing [the withdrawal of a coverage](restored-homes-vouch-for-each-other.md), on real processes. That fix caused it.

**How it shows.** Every home makes a recovery, one at a time, before the upgrade is finished. Later each is restored in turn. Revocable tokens from before the first of those recoveries then get 401, though nothing was lost. The same follows after the upgrade if the last home goes down within a second or so of the one before coming back.

**Cause, by reading.** A home shows that it lived through another's reboot by handing that one its unbroken second. Below level 3 nothing is handed over, and above it that takes a moment. So the reboots look like [one outage](outage-and-restores-void-tokens.md).

**Not tried.** Recoveries from before level 3 could be ignored. But homes that had all gone back to snapshots before the upgrade would then vouch for each other, and 0.6.0 voids those tokens.

**Test.** `UpgradedRevocationsTest.homesThatRebootedInTurnBeforeTheUpgradeAndAreRestoredInTurnVoidNothing` is marked.
