# Time in which a home had no majority was taken from another region's hold

**Found by** a model that was checking a record of clients' requests on real processes.

**How it showed.** `retention` was 5 s and `max_hold` 80 s. Two of Lisbon's three replicas were down for 82 s, while the link to Sydney worked. The link was then cut for 70 s, and the two returned. Of 32 events that were acknowledged during the cut, 23 expired at once, and Sydney's viewer was reset. After an outage of 2 s it lost none.

**Cause.** By the finder's reading, Sydney went on reporting to a dead replica, since no other had more to give. When the survivor came to lead, it dated Sydney's absence from the last report that it had heard.

**Fix.** A new absence starts at most 5 s before a leader records it. The lane's configuration also keeps its `Outages`, and no hold counts that time. The first rule alone would not do: the region would still seem to have lacked the last entries before the outage for all of its length. Earlier releases skip the new field, and drop it when they write a configuration.

**Options.** Sending the reports to the survivor would leave the replicas that return just as ignorant, and they lead most lanes.

**Test.** `WholeHoldTest`.

**Cost.** Events are held for a region that really is away for `max_hold` and the length of the home's outages.

A cut that healed during the outage [needed a second fix](outage-joins-two-cuts.md).
