# A backup stays fenced once the new home is forgotten

**Found by** seed 730 of `faults`. Virginia lost its disks, was formed again by an order, and half a second later was restored from backups of its first life. Lisbon, the only other region, then lost its disks too. Virginia never took a publish again.

**Cause.** A backup of a replaced home is taken back only when a replica dials it at an address where that replica had itself found a later home. Replicas tell each other which homes were replaced, but not where they found one. So the fence can outlive every record that would lift it.

**Why 0.8.0 left it open.** With no such record, a restored backup looks just like a copy of an old machine at its old address, which must stay fenced. A fix would have replicas tell each other those addresses, or give the operator an order. It was found too late to change the fence's messages.

**A wrong guess.** The change that keeps a starting replica unready was suspected first. The seed fails without it too. With the fence's three latest changes taken out the seed passes, but its world then takes another course from 15 s on, so that shows nothing about them. The rule that takes a backup back is older than they are.

**Fix.** [A stated life](../a-stated-life.md). The operator's mark is that order: a marked folder takes the config file's number, whatever other regions remember.

**Test.** `RestoredLifeTest#evenIfEveryOtherRegionHasLostItsFolders`. The seeds no longer empty a stranded backup, and they restore a replaced home at any moment.
