# Forming on an order

## The problem

A region used to form whenever every replica in its config file was up and empty. So a machine with an empty folder and a file that listed only itself formed a region of one, and acknowledged events that its real region never got. Three detectors had been added for that: rival histories, the roll call and mandates. Each needs the machine to meet someone, so each left [a gap](bugs/stray-before-it-meets-a-neighbour.md). No detector can close it, since the machine gets exactly the inputs of a new cluster. The missing input is the operator's intent.

Clusters with no name had the same shape of problem. About 250 lines guessed from addresses which cluster a caller was of, and [NAT defeated them](bugs/unnamed-stranger-behind-nat.md).

## The choice

`lantern form` gives the intent, and `cluster` is required. [The design notes](../design/consensus.md#forming) have the rules.

| Also considered | Why not |
|---|---|
| A flag on `serve` alone, as etcd's `--initial-cluster-state` | It stays in the unit file, so it is there at the one start where it does harm. It exists as `--form`, for tests |
| An init container that runs `lantern form` | The same: it runs at every start |
| A setting in the config file | The wrong config file is the fault |
| One order for each lane, or none for lanes after the first | With an order for each, a command that is interrupted leaves a region half formed. Now any lane may start beside one that works, which also covers a single lane that every replica has lost |

## Telling formations apart

A lane with no commit saw no rival, so a stray folder [could win it](bugs/stray-wins-a-new-lane.md). That needs a name for the formation, in three tries:

1. **A number in the order, stored as a trailing field of the configuration and sent with each history.** This was the prototype, with one lane. By reading, it fails in three ways. A leader of 0.5.0 drops the field when it rewrites a configuration, and a sound neighbour then looks foreign. A repeated command, or `--form` on each replica, gives the lanes of one region different numbers. And it does nothing for a lane that is still empty.
2. **No number: count the first entry as committed.** Every replica was empty when it voted for that entry, so no sound history has another. An earlier note had rejected this, fearing that a first leader's failure leaves logs that differ there. They differ only from the second entry on. This is one line, and it stays, since it also catches folders that 0.5.0 formed. But it too says nothing of an empty lane.
3. **A root: a landmark at position 0 of the lineage.** The first lane's leader draws it, and the other lanes start only after that one works, and inherit it. Lineages are already stored, sent and compared, and 0.5.0 carries the extra landmark along. So no format changes, and no feature level is needed.

An empty lane uses the root only to refuse a vote, or a copy with no leader. Making such a neighbour a full rival was the first idea. By reading, it would stop a refill for good in a region whose lanes have different roots, as one that 0.5.0 and 0.6.0 formed together does. For the same reason a log that most voters hold is taken whatever its root.

## Costs

- Forming takes two elections in a row. In the simulator, the second lane starts about 200 ms after the first.
- A region of one starts 1.5 s later after a reboot, and so does a new one on `lantern form`.
- A stray that meets a half-formed region now holds its empty lanes up until an operator empties it. Before, it won them.
- A region forms only once most of every other region answers the command. At first only the replicas asked, for up to 3 s, and a region that was out of their reach could not object. A model testing from outside cut that link, and plain `lantern form` then gave up events that the command itself could see. The replicas still ask, since they cover a command that is run with a lone machine's file.

## A wrong guess

An unformed machine still pulls other homes' lanes, so it seemed that its receipts could end the hold for its real region. A rule against that was written, and its mutant was never caught. An older rule already covers the case: a side with no ready replica reports that it has received nothing. The new rule was dropped.

## The simulator

`Orders` requires that no first entry is written without an order. In two seeds of five, replicas run without `--form`, and a careless operator repeats `lantern form --accept-loss` every few seconds through all the faults.

The `strays` fault had been limited to regions with a commit. It now also aims at the moment of forming. Its first run showed a new epoch that looked like a product bug, in seed 5610032. The copy had passed for the original: both worlds count their files' births from 1, and the stamp's had matched by chance. That may be why the fault was limited at first, though nobody checked. `Strays` now copies again until no birth matches. Seeds 5610000 to 5610199 then passed, with 848 strikes, of which 246 met a region that was forming.

Roots also hid three older mutants, whose scenarios used histories of two formations. Each now has a scenario with backups of one formation.
