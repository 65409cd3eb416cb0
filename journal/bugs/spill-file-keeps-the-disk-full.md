# A few stalled readers kept the whole spill file

**Found by** a model testing the port under stress. 2,000 viewers stalled in large events and filled a disk of 400 MiB. Once all but 80 had left, 341 MiB were still in use, and publishes still got 429.

**Cause.** The file gave back only what lay after its last block in use.

**Fix.** Its last blocks move into its holes, 16 at a time, in turn with its other work. A block's encryption does not depend on its place, so it is copied as it lies. Punching holes would spare the copies, but needs a native call that not every file system has.

**Test.** `SpillFileTest.itShrinksToWhatIsStillHeldWhereverThatLay`.

**What is left.** While the readers all stay, the file may still grow until the disk is `full`, which is where publishes stop. Stopping sooner would close readers on a disk that is not full.

**Cost.** At most one block is copied for each that is freed, on the file's own thread.
