# A home that was restored from backups of running replicas never served again

**Found by** a model testing the operator's tools.

**How it showed.** `tar` copied each running replica over 8 to 35 s, and the whole home was later restored as the manual says. No replica became ready, and 4 to 10 of 24 topics took no publish.

**Cause.** A lane's segments were read before a checkpoint, and the write-ahead log after it. The entries between them were in neither, on every copy, and each replica waited for another to repair them.

**Fix.** In a folder that is a copy, a write-ahead log that starts past the end of a lane's segments is not used for that lane. It opens as an earlier backup would.

**Cost.** The backup counts as of when that lane's segments were read. What came during the rest of the copy is given up, unless [another region has it](restore-keeps-too-little.md). A neighbour that has the entries still passes them on. Folders that are not copies keep everything, and wait for a repair.

**Test.** `SplicedFolderTest#allOfAClustersThatWereMadeWhileItRan`.
