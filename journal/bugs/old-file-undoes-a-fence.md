# An old config file in another region undid a fence

**Found by** a model that tested the fence on real processes, before its release.

**How it showed.** An old home had recovered in a new epoch while it was cut off, and was then fenced. Another region had the previous config file for 15 s. Within 3 s the old home was ready again, for good. It acknowledged 158 events that were lost in one run, and 475 in another.

**Cause.** A copy is taken back if it may be a backup and stands where the new home stood. The place went by id, so the old file made the old machine that place.

| Option | Outcome |
|---|---|
| Stop taking another epoch as a sign of a restore | Not enough. An old machine whose folder is suspect is fenced before it recovers, and so stays suspect |
| Ask for a mark that is made after the fence | Sound, but a restore would need a second stop, on every replica that had copied the backup |
| Never take a copy back | Sound, but the only backup of a home could not be used |
| Go by address | Chosen. No message changes, and it replaces the guess from ids |

**Fix.** Each replica keeps the address at which it first found each voter of a tenure. It offers that tenure's place only when it dials one of those.

**Test.** `ReplacedHomeTest.theFenceOutlastsARollbackOfAnotherRegionsFile`, and a mutant.

**What it left** was [fixed later](old-folder-passes-for-a-backup.md). An old machine that was suspect, or in a new epoch, was still taken back at an address that a replica has for the new home, as when a DNS name is pointed back at it.

**A fix that was taken out again.** Only a folder that had been opened as a copy was taken back, and the test passed. But a machine of the new home whose disk goes back, unmarked, to a snapshot from before the order is suspect and no copy. It stayed fenced until an operator acted, and its home could wait for it. Seed 95 of `columns` showed that at 58ba072e, after 260 seeds with replaced homes had not. Seed 45 of `files` failed with the same words, and was not traced.
