# A rebuilt home kept a list that was only pending

**Found by** a model that was testing the guards around settings. The home lost every disk while a mistaken list was in its file, and kept that list after the file was mended.

**Cause.** A rebuilt home looks like a new one, and a new one must start with its file's list.

**Fix.** Other regions tell it what [its log](../settings-in-the-log.md) last said. It sends only where both that and its file allow. While its file bars a former keeper it commits no settings, so nobody deletes anything, and mending the file is enough.

**Tests.** `OrderedListsTest.norDoesARebuiltHome`, and `norDoesOneThatHasLostItsLogToo`, since the first only took the records away.

**Cost.** None. A home that forms with no other region in reach still starts with its file's list.
