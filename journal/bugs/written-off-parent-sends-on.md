# A parent that was written off sent a second copy (open)

**Found by** a model sweeping the simulator: seed 9100227 at `e52f8705`, one of 300. A piece reached a region twice, and the judge saw no failure to explain it. No subscriber got it twice. Later changes have shifted the seed, so it now passes.

**How it showed.** A puller's parent restarted, and the link from the puller to it was then capped. For 3 s none of the lane's polls crossed, and the puller heard nothing of the lane for 4.3 s, though other datagrams came. It gave the parent up and asked another region. A poll had got through 45 ms before, and the parent sent the entry 490 ms after it had been given up.

**Cause, in part.** Writing a parent off sends it no word to stop, so it goes on until its lease of 1 s ends. What was due had been seconds late, so this may be a path that fell silent, which the promise excuses. The judge counts a lane's silence only if the link towards the puller is faulty, and here the one from it was. Why the new process did not answer its first polls is not known.

**Test.** None. 248 scenarios of a restart behind a capped link, with varied caps and times, all passed.
