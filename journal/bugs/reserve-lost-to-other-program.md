# Another program took the reserve

**Found by** a model testing the core.

**How it showed.** A log file filled a home's disks and grew for 5 s more. Expired events were never erased, and publishes got 429 until space was added.

**Cause.** The whole reserve was deleted as soon as the disk was full, which is just when the other program writes. The checkpoint before a trim then had no room.

**Fix.** Three quarters of the reserve go at once, and half of the rest after 1, 3, 7 minutes and so on. Half at once was tried, but that is just the room at which a follower stops. Keeping a part until a checkpoint fails was the first idea, but on a busy home one fails within seconds.

**Cost.** A checkpoint of over 12 MiB waits minutes for its room. A program that never stops writing still gets every part in the end, and needs an operator.

**Test.** `CrowdedDiskTest#aProgramThatGoesOnWritingDoesNotGetAllOfTheReserve`. `SmallDiskTest` now stages an older release with no reserve, since the halves freed that disk before the upgrade.
