# A burst's losses were charged to the next window

**Found by** `SlowLinkEndsTest.aStarvedHostsOwnTunnelHoldsNoFeedBack`, when a change to the backlog's pace redrew its world.

**How it showed.** A starved host's tunnel dropped a tenth of its datagrams, and the plan called the link full.

**Cause.** A gap is given up a moment after it shows. So the losses of a burst can fall into the next window, which may be small: here 40 of 52. The quarter that is put down to stalling hosts was counted from that window alone.

**Fix.** A loss among the last window's numbers first uses what is left of that window's allowance.

**Wrong guess.** That the cause was a late sender's new claim to be paced. The same two seeds of twelve failed without it.

**Test.** The same one. Seed 6 of the twelve still fails, with three findings, and was not traced.

**Cost.** None measured. It acts only while an end asks for slack.
