# A follower that its own home had filled never came back

**Found by** a model testing consensus and storage.

**How it showed.** One replica of three had a smaller disk, and a burst filled it. Six minutes after the burst had expired it still held all of it, and the home had no spare.

**Cause.** That of [healed-cut-stops-both-homes](healed-cut-stops-both-homes.md), by way of consensus. Also, the home's segments are deleted only after the write-ahead log has recorded the trim, and each of its attempts held the whole backlog.

**Fix.** A follower with no room takes entries only if its leader needs it to commit. It hears of expiry from its neighbours, and its record of a trim leaves out what is trimmed. While it waits, it asks its neighbour anew every 10 s, since a sender with no credit never notices that a snapshot is due.

**Test.** `SmallDiskTest#aFollowerThatItsHomeFillsComesBack`, `#aFullFollowerErasesWhatExpiresAndStillKnowsThatAfterARestart` and `#soDoesAFollower`.

**Cost.** A follower falls behind, and so turns unready, with 8 MiB still free.
