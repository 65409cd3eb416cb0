# The simulator's judge missed a silence that fell between two of its surveys

**Found by** seed 582, which failed on promise 4.

**How it showed.** A link filled. The next datagram from a parent was due at 56,412.7 ms, and nothing had come from its region since 56,387.9. The puller gave it up at 56,533.0: 120.3 ms late, with the region quiet, as the promise allows. The piece then came twice, and the judge saw no silence.

**Cause.** The judge looks at every path each 10 ms, and at one path when a datagram arrives on it. At 56,530 the parent was 117 ms late. At 56,534.4 a datagram from its neighbour ended the region's quiet, and only the neighbour's path was looked at.

**Fix.** A datagram that ends a region's quiet has all that region's paths looked at first. The limits of 120 and 300 ms are unchanged, and so is the product.

**Wrong guess.** The tolerance for late neighbours had just been removed, and was suspected first.

**Test.** Seed 582, until its draws shift.
