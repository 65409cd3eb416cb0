# The simulator's judge took the product's word that a replica was lost

**Found by** a model that reviewed eased tests.

**Cause.** A second copy was excused after 120 ms of quiet if an advert named its sender as lost. A wrong advert therefore excused what it had caused.

**Fix.** The advert counts only if, in the 3 s before it was sent, one of the two replicas had failed or the simulated network had kept them apart.

**Left.** The judge still excuses all second copies below a lost history's last position, and two pullers that hear each other over 300 ms late, also through a queue.
