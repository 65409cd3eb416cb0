# Word of an unlisted region made neighbours hang up

**Found by** `scripts/simulate 1 40 configs`, in four seeds.

**How it showed.** While a file with a new region was being rolled out, a replica gave up a neighbour that was well. It took over that neighbour's lanes, and some pieces crossed into the region twice. No event was lost.

**Cause.** A region that had the new file passed the new region's link state on. A replica with the old file then passed it to its region's designated replica. The codec names a region by its place in the sender's list, so it wrote -1. The receiver took that for a malformed frame, and closed the connection that also carries consensus. Release 0.5.0 has the same code, so it could presumably do this during a rolling restart that adds a region.

**Fix.** A replica drops the link state of a region that it does not list.

**Test.** `UnlistedRegionTest`.
