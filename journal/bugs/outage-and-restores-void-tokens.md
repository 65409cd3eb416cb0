# An outage of every home, and then a restore of each, voids older tokens

This is open, and no fix exists that keeps a revoked token out.

**Found by** the model that fixed [homes that vouched for each other](restored-homes-vouch-for-each-other.md). It is that fix's cost. 0.6.0 voids those tokens too, and later ones.

**How it shows.** Every home loses power at once. At any later times, each of those homes is restored, rebuilt or removed, and one that stays was restored. Revocable tokens with an `iat` from before the outage then get 401, though no revocation was lost.

**Why no fix exists.** Snapshots of every disk, taken at one moment and put back unmarked, leave the same bytes as a power cut at that moment. The same steps follow in both. A token that was revoked after the snapshots must be void in the first, so the second voids it too.

**Test.** `CopiedRevocationsTest.theSameStepsAfterAMerePowerCutVoidNothing` is marked.
