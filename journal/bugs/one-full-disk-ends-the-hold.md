# One full disk ended another home's hold while a new config file was on its way

**Found by** a model that was following other testers' leads on real processes.

**How it showed.** Oregon was cut off, and the one disk of Sydney was full. Lisbon got a file that listed `sydney-2`, which had never run. Lisbon then let an event expire that Oregon had not received, well within `max_hold`.

**Cause.** Sydney said that most of its disks were full, by its own file. Lisbon decided whether that was a single disk by another file.

**Fix.** The home goes by the report itself, which says how many replicas its sender hears. A sender that hears only itself speaks for one disk. Earlier releases send that number too.

**Test.** `HoldEvidenceTest.oneFullDiskEndsNoHoldThoughTheHomesFileListsASecondBesideIt`.

**Cost.** None.
