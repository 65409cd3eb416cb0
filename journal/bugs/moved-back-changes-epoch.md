# Moving folders away and back changed the epoch

**Found by** a model testing lost histories. A stopped region's folders were renamed, run, and renamed back. 24 of 24 young cursors were reset, with nothing copied or lost.

**Cause.** A marker is named after the folder's path, so the old path's marker outlived the move. It named a frame that the write-ahead log had since rotated out, and that was taken for a rollback.

**Fix.** A folder that starts with no proof notes its log's last tokens in `arrivals`. A marker that names one of them shows that the log went on from there, so the start counts as a reboot.

**Not used.** Comparing rotation numbers needs no file. But a drill's copy that ran for longer has the higher number too, and would no longer be suspect.

**Cost.** One unsynced file of 256 bytes. A folder that starts over 16 times with no proof before it comes back is still suspect.

**Test.** `MovedFolderTest`.
