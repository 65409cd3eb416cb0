# With columns, a replica that was far behind kept its viewers

**Found by** a model testing cursors.

**How it showed.** In a region of 16, a replica that was 57 s behind on another home stayed ready, and its viewer stayed on it.

**Cause.** A home's lag was measured only by a replica that had all of its lanes. With columns none has.

**Fix.** A replica also measures its column's lanes of each home, and compares them with that column's other keepers. Comparing with the whole region would make a column sick whenever one of its lanes was late at the source, and its viewers would gain nothing by moving.

**Cost.** One more figure in a heartbeat for each other home. A replica of the previous release gives none, and is left out of the comparison.

**Test.** `ThinHostTest#aKeeperThatIsFarBehindItsColumnIsNotReady`.
