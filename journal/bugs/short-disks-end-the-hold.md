# Disks that were merely short ended a cut-off region's hold

**Found by** a model comparing the manual with the promises. They end a hold early if most of a region's disks fill. The code did so with a tenth still free.

**Cause.** One level, short, both slowed the heaviest projects and ended holds.

**Fix.** Only full disks end a hold.

**Cost.** Availability. A home whose disks are short during a hold now goes on refusing its heaviest projects until they are full, the region returns, or `max_hold` ends. Before, that lasted 5 s and the cut-off region's viewers were reset. Disks of the size that the manual gives do not get there.

**Test.** `RetentionTest.butNotWhileTheyAreMerelyShort`. The tests that ended a hold with short disks now fill them, and the simulator's judge excuses early expiry only for full ones.
