# Fencing a replaced home

## The problem

`lantern form --accept-loss` starts a lost home on new machines. Real outages end with the old machines coming back. In 0.7.0 they then reported ready and [acknowledged publishes that were lost](bugs/replaced-home-returns.md), with the old ids or new ones. The roll call stops only listed replicas, and a restart forgot it.

A fence is for good, so a wrong one is as bad as a missing one. Most of the work went into who may say that a home was replaced. [The design notes](../design/fence.md) have the result.

## What a fence names

| Option | Why not, or why |
|---|---|
| Replicas' ids | The guide keeps the ids |
| Epochs | They change in a sound home. An old home that is cut off can also start one that nobody else has seen |
| The lineage's root | Chosen, under the name tenure. Every lane has it already, and only forming changes it. So an epoch change, a restore or a drill of a backup cannot be taken for a replacement |

## Which of two tenures is the later

| Option | Outcome |
|---|---|
| The epochs' dates | Rejected. A slow clock on the new machines would fence the new home |
| The order in which a region's copy changed | Rejected. With old ids, whoever calls last takes the link, so a copy can go back. A drill that reaches a real region would fence the real home |
| A count that each order raises | Rejected. A home that forms while the other regions are away does not know the count, and two such homes tie |
| The new home names what the regions showed it before it formed | Kept. It is sound, since what was seen before is older. It misses a region that was away during the order |
| The order in which a replica finds tenures at the addresses in its own file | Kept. The file is the operator's word on which machines are the home. A stale file finds nothing new, so it concludes nothing |

A region that cannot dial the new home would never conclude anything. So it also goes by its copy, once the old home has been silent for 10 s. That is the one place where a drill can fence a real home: it must give the real order, reach a real region, and find the real home unheard. That region then sees exactly what a replacement shows it.

## Restores

A backup from before the order holds the replaced tenure, and a restore must work. Three ways were weighed:

- **Never fence a suspect folder.** A virtual machine that was suspended for long is suspect too, and that is a likely way for an old machine to return.
- **Ask for another order.** It is safe, but a restore that works today would then wait for a step that its guide lacks.
- **Take a copy back if it stands where the new home stood.** Chosen. Only a dial shows that, and only if the dialler found the new home before it dialled.

The restored home starts a tenure of its own, so the set of replaced tenures never shrinks, and merging two sets needs no order. That tenure is not ordered, so a restore never fences anybody.

## How the word travels

A new connection for each question would be 1,000 TLS handshakes a second among 200 replicas. Datagrams go to the listed address, and so never reach an old machine. So each replica keeps one TCP link to each region, with a ping a second. Nothing needs a feature level: 0.7.0 hangs up on the service, and skips the new fields.

The plan was for a rebooted voter to ask the other regions first. A recovery mostly did that already. Now every recovery waits for the fence's first answer, which is asked for as the process starts. Elections do not wait, so restarts of a process are no slower.

## Wrong guesses

- The offer to take a copy back was at first a flag. A replica that had missed a second replacement then offered it to the very home that it had found. Random seeds caught that. The offer now names the tenure, and counts only if that has not ended.
- "Where the new home stood" at first went by id. [An old config file then undid the fence](bugs/old-file-undoes-a-fence.md).
- Taking back only folders that were opened as copies [stopped a home](bugs/old-file-undoes-a-fence.md).
- A restored folder at first forgot what it had found, as well as what was replaced. A region that was restored, and away during the order, could then never fence. Only the second list can do harm.
- A new home at first refused old machines only once another region had taken it up. It knows its predecessors sooner.
- A gateway that had moved to the new home went back to a spare link, which still led to an old machine that was cut off. Random seeds caught that too. It now drops its spares when it crosses epochs.
- An old machine that is given the new file before the order is no old machine. The empty new ones copy its folder, and the order does nothing. The simulator gives that file only after the home has formed.

## What it does not end

An old home that no region remembers is not fenced for good. One seed emptied each of the other region's disks in turn during the outage, and had that region down during the order. Its copies still showed the old home. Going by those would let a replica with an empty folder and a stale file fence a sound home. It only [stands aside](bugs/unheard-home-is-not-fenced.md), as does a replacement that no region ever heard.

`old-image-loses-publishes`. The image has its region's own tenure, and differs only in its voters. Another region could tell it that more voters are working, but it would say the same to a home that was restored from before it grew.
