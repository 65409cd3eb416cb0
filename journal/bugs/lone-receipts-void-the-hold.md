# A machine that ran apart ended its region's hold

**Found by** a model reading the rules for strays, and then shown in the simulator.

**How it showed.** One of three machines ran with a config file that listed only itself. The other two were heard by another home, but received nothing from it. That home expired what only the lone machine had, and their viewer was reset.

**Cause.** A home counts the receipts of a split region's majority. The lone machine called itself one, and no majority outranks another.

**Fix.** A machine that has had [the roll call](stray-before-it-meets-a-neighbour.md) no longer calls itself a majority. The other side is then the one that is fed and counted.

**What is left.** Until a neighbour reaches it, it still counts. So does any lone replica while the rest of its region is unheard, as one side of a split.

**Test.** `StrayTest#norDoesWhatItReceivesEndItsRegionsHold`.

**Cost.** None beyond the roll call's.
