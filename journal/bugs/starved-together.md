# One of two hosts that were starved together gave up its duties

**Found by** `SlowHostTest.norWhenTwoOfThreeAre`, once a change to what replicas send had drawn it another world.

**How it showed.** Two replicas of three became slow at the same moment. After 0.35 s one called itself sick, and its lanes and duties moved away and back. No event was lost. It showed in 2 of 60 seeds.

**Cause.** By reading. A host could prove itself starved in 100 ms, which is also the time between its neighbours' reports. So it could be judged against a figure from before the other had slowed down.

**Fix.** The proof takes at least 150 ms. None of the same 60 seeds then moved a duty.

**Cost.** A host that is clearly starved hands its duties over 50 ms later, and one that is barely so takes half as long again to prove it.
