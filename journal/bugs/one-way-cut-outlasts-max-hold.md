# A one-way cut outlasted `max_hold`

**Found by** a model testing consensus and storage.

**How it showed.** A region received nothing, and went on reporting over UDP. With a `max_hold` of 15 s, nothing expired for 10 minutes.

**Cause, fix and cost** are those of [thin-link-fills-home](thin-link-fills-home.md).

**Test.** `LateExpiryTest#soDoesOneThatIsHeardButHearsNothing`, and `SlowRegionTest`.
