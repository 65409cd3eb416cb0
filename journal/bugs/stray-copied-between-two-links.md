# A replica copied a stray's log while the stray restarted

**Found by** a seed of `strays`.

**How it showed.** A region was forming, and had committed nothing, when one replica came up on a folder that had run apart. Both neighbours took it for a rival. It restarted, and one of them then copied its log. The region could not form until an operator emptied that folder too. No event had been acknowledged.

**Cause.** A neighbour counted as a rival only while the control link on which it had said so was up. After a restart, the link for copies could come up first. A replica that has committed an entry refuses a log that does not follow it, so only one with no commit was open to this.

**Fix.** The relay goes by what a neighbour said last, until it says something else.

**Test.** `FormationTest#aStrayIsStillTakenForOneWhileItsControlLinkIsDown`. It checks what the relay is told, and does not stage the race itself.
