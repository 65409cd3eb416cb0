# Gateways moved to a machine that came back from an image of before its region grew

**Found by** a model testing the core.

**How it showed.** A region grew from one machine to three, and the first was put back from its image, config file and all. Running gateways moved to it, and 696 and 912 of 2,880 acknowledged events were lost. 0.4.0 does the same.

**Cause.** [A gateway](gateway-takes-lone-replica.md) took fewer voters in the same epoch for a region that had shrunk. An image that looks rebooted keeps its epoch.

**Fix.** The configuration counts how often a voter was added or removed, and a replica's status gives the sum over its lanes. Fewer voters pass only with a higher count than the gateway last heard.

| Also considered | Why not |
|---|---|
| Its log must go past where the gateway last heard the region | The image overtakes that while the gateway is cut off, or under load of its own |
| Never follow a shrink to half | That strands a gateway which missed one |

**Cost.** Two bytes in the configuration entries of a region that has changed, and one in each status. A leader of 0.4.0 forgets the count. A gateway that misses a shrink to half under such a leader waits to be restarted with the new file, as the manual has it do anyway.

**Test.** `StrayTest#norAnImageFromBeforeTheRegionGrew`.
