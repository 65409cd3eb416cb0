# A feature level that rises by itself

**The problem.** Every release had to work beside every earlier one, for ever, since nothing ruled out going back. That cost optional fields in most codecs, and rules that guessed what a silent older peer meant. Three known issues and half of a fourth came from it. Seals and owners also need every leader to know them, and later work needs new formats on disk.

[The design note](../design/upgrades.md) has the rules. Except where a figure is given, the options below were weighed by reasoning, and not built.

## Who decides

| Option | Verdict |
|---|---|
| A setting in the config file | It needs a second rolling restart, and a mistake in it writes formats that some replica cannot read |
| Each home decides alone, in its log | Every region stores every home's entries, so one home cannot decide for itself |
| Each region writes "ready" in its log, and the relay spreads that | It works by any path. But a region that is cut off may have been taken back since, and in a large region a leader does not keep every foreign lane |
| One coordinator polls everybody | It needs a rule for who that is, and that one replica must reach all the others |
| **Any replica polls everybody** | Chosen. A rise needs every replica anyway, so there is nothing to elect. It costs one requirement: some replica must reach all the others directly |

## One step or two

With one step, the level rises when every replica has lately said that it runs the new release. A replica can say so, be stopped, and come back with the old release while that word is still on its way. New formats would then be written in a mixed cluster.

So there are two steps. Each replica first stores a floor, which the old release refuses to open. Only when all have done so is anything new written. The same race can still raise the others' floors, if a replica is killed within 3 s of the hour's end. That replica is then refused until it is upgraded again, but no new format exists yet.

The floor is the format number in the folder's identity, because 0.5.0 already refuses a higher one with a clear message. A file of its own would have been ignored.

## Gateways

A gateway has no disk and is in no list. The first idea was a register of gateways and their versions on each replica. It is enough to note when any older process was last heard, which the peer port does for each frame. That one time also restarts the trial when a neighbour is taken back.

## Making 0.5.0 say why

0.5.0 has no field for a reason. When it calls, it does log the cluster name in an answer that is not its own, and shows that in `/readyz` and `lantern status`. So the answer carries the reason there. The line is clumsy, but it is true and it names the cure:

```
refuses lisbon-2 at 127.0.0.1:20816, which is of another cluster ("in fact the same cluster, but THIS PROCESS IS TOO OLD: the cluster has moved on to feature level 2, and needs Lantern 0.6.0 or later"); check `cluster` and ...
```

## A new cluster

The plan was that a new cluster starts at the newest level. But a region that forms on empty disks cannot tell a new cluster from an old one that it cannot reach. So it takes the same two steps, and only skips the hour. A new cluster whose config file lists a region that has never started stays at level 1, and `lantern status` says so.

"My folder was empty" was the first test for newness. It fails when machines are upgraded by replacing their disks, and after any restart. The log now records whether an older release has ever written the home's configuration.

## Wrong guesses

- **Refusing every link of an old release looked safe.** It would have silenced the roll call that stops a machine from an old image, and such an image holds an old release. Roll calls now ignore the floor.
- **`Keepers.Announcement.OF_OLD_RELEASE` looked like code for 0.3.0.** A replica of today whose file has no columns announces nothing either, and `KeepersTest` failed without it. It stays, as `OF_NO_COLUMN`.
- **Most optional wire fields looked deletable.** 0.5.0 itself leaves many out to save bytes, in the relay's messages above all. Those stay.
- **The simulator's judge first failed a drill's folder,** which had risen in another world. The level does travel with such a folder. It can finish an upgrade early, and loses nothing.

## The run

`scripts/upgrade-run` has three regions of three replicas and a gateway, with tokens and TLS, on four cores. It upgrades from the real 0.5.0, is refused a finish by old gateways and by a stopped replica, goes back, upgrades again, finishes, and then starts 0.5.0 three ways. A process leaves its load balancer before it stops, and any failed attempt to publish counts.

| Build | Acknowledged | Delivered | Failed publishes | Resets |
|---|---|---|---|---|
| Before owners and seals were whole | 1,159,840 | 10,438,227 | 0 | 0 |
| `6a3b79e3`, with both | 1,170,464 | 10,534,076 | 0 | 0 |
| `a493009f` | 1,100,704 | 9,906,336 | 0 | 0 |
| `e203ed1a`, with the new admission window | 1,155,552 | 10,399,860 | 0 | 0 |

From the second run on, a publish that names a writer got 503 through all twelve processes before the finish, and 200 after it. The hour itself has been waited out only in the simulator, shortened to 12 s. No region with columns was upgraded on real processes.

A run on `53d664f1` failed. It upgraded the replicas and gateways with no failed publish. Then the whole machine, which other tests saturated, stood still for two minutes, and a replica that was stopping ended with code 137. A second run also upgraded every process with no failed publish. Its later steps are not recorded here.

## Finishing just after a replica has died

A replica's last notice counts for 3 s. `lantern upgrade finish`, run in that time, said that the replica did not answer, but its order had already made the others refuse 0.5.0. An independent test met this once in two tries, and `UpgradeClusterTest` then failed on it. The command now gives its order only while every replica answers it.

The second run on `53d664f1` failed too, at its last step. Two requests got `outcome_unknown` 0.5 s after the level rose, and their retries succeeded. None of 808,544 events was lost, repeated or reset. Forwarded publishes move to their own connections at that moment, which is the suspect.

That was [the cause](bugs/crossed-dials-leave-publishes-in-doubt.md). A run with the fix had no failed publish in any step. It took 11 minutes on busy cores, so its last viewers, which start from the first event, met an expiry and failed it. The run now keeps events for 30 minutes.
