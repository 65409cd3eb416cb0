# A healed cut filled every disk, and both homes stopped for good

**Found by** a model testing consensus and storage.

**How it showed.** Two regions each held more than half a disk for the other during a cut. When it healed, all six disks went to 0 bytes within 15 s. Both homes refused every publish from then on, and a restart did not help.

**Cause.** A region took another home's entries whatever its room. Expiry needs a committed entry, and a trim needs a checkpoint. Neither could be written.

**Fix.** Events stop at a floor, a lane with no room hears of expiry from others, and a folder with no byte left takes room from its write-ahead log. [Freeing a full disk](../freeing-a-full-disk.md) has the options and the wrong guesses.

**Test.** `SmallDiskTest#regionsThatFillEachOtherAfterACutBothPublishAgain` and `#regionsThatWereFilledToTheLastByteRecoverAfterARestart`.

**Cost.** A nearly full replica stops taking other homes' events sooner: with 32 MiB free on the smallest disk, and 683 MiB on one of 50 GiB. It used to serve them from its reserve and its memory for a while. Each entry that is copied now asks whether there is room.
