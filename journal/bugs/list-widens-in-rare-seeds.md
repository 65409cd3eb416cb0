# In rare seeds, a process admits a region with no order (open)

**Found by** a sweep of 250 new seeds of `settings`, from 960000, of which 240 passed.

**How it showed.** Three seeds broke rules of residency. Each run stops there, so a leak was neither seen nor ruled out.

**Cause.** Not confirmed. In 960080, a replica is restored half a second after it carried out a narrowing, and probably borrows the wider list from neighbours that have yet to. In 960186 and 960147, a removed region is being added again. In the first of those, its home has not formed when a process admits itself to it.

**Why it is open.** They were found too late for a fix to be tested. They also fail at 66c8bc20.

**Test.** `HeavySeedsTest.noListWidensWithoutItsOrder`, marked. Any change to the server may draw other worlds from these seeds.
