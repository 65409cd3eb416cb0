# The journal

One entry for each design decision: the problem, the options with their numbers, the wrong guesses, and the choice. An entry tells of its own time, and those whose design has since been replaced are marked **gone**. For today's product, read [the manual](../README.md#the-manual).

[`bugs/`](bugs) has one file for each bug: who found it, its cause, the fix, the test and the cost.

## Consensus and recovery

- [The fault model, read again](the-fault-model.md)
- [Fencing a replaced home](fencing-a-replaced-home.md), and then [a stated life](a-stated-life.md), with [its tests](testing-the-stated-life.md)
- [Refusing tokens that have a name and no date](undated-tokens.md)
- [Forming on an order](forming-on-an-order.md)
- [Settings in the log](settings-in-the-log.md)
- [Mutants that survived](mutants-that-survived.md)
- [Replaced tests, read again](replaced-tests-read-again.md)
- [What the fixes since 0.6.0 cost](cost-of-the-fixes.md)
- [Checks that were eased](checks-that-were-eased.md)
- [One judge of witnesses](one-judge-of-witnesses.md)
- [Histories that look alike](histories-that-look-alike.md)
- [Seals](seals.md)
- [Revoking](revoking.md)
- [Presence](presence.md)
- [Ranking two histories](ranking-histories.md)
- [Dated epochs](dated-epochs.md)
- [Leads on lost data](leads-on-lost-data.md)
- [Leads after 0.6.0](leads-after-0.6.0.md)
- [One entry in flight](one-entry-in-flight.md)
- [The gap between batches](the-gap-between-batches.md)
- [Passing entries on](passing-entries-on.md)
- [Electing among forty busy replicas](electing-among-forty.md)
- [Rejoining with a bad disk](rejoining-with-a-bad-disk.md)
- [Telling a copy from the original](telling-a-copy.md)
- [A snapshot is not a lost disk](a-snapshot-is-not-a-lost-disk.md)
- [An epoch at every recovery](an-epoch-at-every-recovery.md)
- [Hiding dead epochs](hiding-dead-epochs.md)
- [Sick is not dead, and busy is not silent](sick-is-not-dead.md). **Partly gone:** slow hosts are now [judged by their waits](judging-a-slow-host.md).
- [Judging a slow host](judging-a-slow-host.md)
- [Time without wall clocks](time-without-wall-clocks.md)
- [How many lanes a home has](how-many-lanes.md)
- [Idle lanes](idle-lanes.md)

## Storage and replay

- [Freeing a full disk](freeing-a-full-disk.md)
- [Stuck lanes](stuck-lanes.md)
- [One journal for the home, and segments of committed entries](log-layout.md)
- [Two kinds of damage at once](two-kinds-of-damage.md)
- [Compress each event, with a dictionary that the lane carries](compression.md)
- [Heads and keys: tables outside the heap, with idle heads in sorted files](heads-and-keys.md)
- [One thread replaces a lane's history](one-owner-for-a-history.md)
- [Bulk work runs on threads that own lanes](lane-workers.md)
- [Ending a hold](ending-a-hold.md)
- [Erasing expired events](erasing-expired-events.md)
- [Replay from runs sorted by topic](replay-layout.md). **Partly gone:** runs are now [mapped](storms.md).
- [Storms on two cores and 8 GiB](storms.md). **Partly gone:** its low-priority threads gave way to [shared passes](sharing-a-pass.md).
- [A resume does not wait behind a flood](fair-replay.md). **Gone.** See [shared passes](sharing-a-pass.md).
- [A crowd of cursors shares a pass](sharing-a-pass.md)
- [One dictionary for a home](one-dictionary-a-home.md)

## Between regions

- [Choosing a parent](choosing-a-parent.md). **Gone.** See [planning the trees](planning-the-trees.md).
- [Catching up, and moving less](catching-up.md). **Gone** with the TCP relay. See [its successor](a-relay-that-the-receiver-drives.md).
- [A relay that the receiver drives](a-relay-that-the-receiver-drives.md). **Partly gone:** routes are now [planned](planning-the-trees.md).
- [Planning the trees](planning-the-trees.md). **Partly gone:** a full egress is now [shed, and the way back probed](shedding-copies.md).
- [Shedding copies, and probing the way back](shedding-copies.md)
- [Slow hosts are not full links](slow-hosts-are-not-links.md)
- [Pieces belong to the lane](pieces-belong-to-the-lane.md), and then [an heir for each puller](an-heir-for-each-puller.md)
- [Healing at the link's rate](healing.md)
- [A pause is not a cut](a-pause-is-not-a-cut.md)
- [Spreading within a region](spreading-in-a-region.md). Its "porter" is now called the puller, and in a large region spreads only to its [column](columns.md).
- [Carrying datagrams](carrying-datagrams.md)
- [Paths that half work](paths-that-half-work.md)
- [Growing the peer format](growing-the-peer-format.md)
- [Routing a publish](routing-a-publish.md)
- [Publish through a neighbour](publishing-through-a-neighbour.md)
- [Live work first, and a backlog gets what is left](live-work-first.md)
- [A region is level when its slowest lane is](the-slowest-lane.md)
- [Standing by before the standby is given up](standing-by-early.md)
- [Keeping a home's events in some regions](residency.md)

## Large regions

- [Columns](columns.md)
- [A source for each column](a-source-for-each-column.md)
- [One way to serve a client](one-way-to-serve.md)
- [One beat](one-beat.md)
- [One turn a beat](one-turn-a-beat.md)
- [One judge of hosts](one-judge-of-hosts.md)
- [Quiet links](quiet-links.md)
- [Columns of whole homes](columns-of-whole-homes.md)
- [The data path of a replica of 40](the-data-path.md)

## The client port and gateways

- [The bounds of the admin port, and a test on a small heap](bounds-of-the-admin-port.md)
- [A window for any commit time](a-window-for-any-commit-time.md)
- [Delivery: turns, tails and threads](delivery.md)
- [Writing to clients' sockets](socket-writes.md). **Partly gone:** TLS now [writes straight to the socket](port-costs.md) too.
- [Sharing writes, and the goal of twice the best peer](sharing-writes.md)
- [What a delivery and a returning viewer cost](port-costs.md)
- [Readers who stall in the middle of a frame](stalled-in-a-frame.md)
- [Checking tokens](tokens.md)
- [Shed a flood at the door, and let projects take turns](shedding-by-project.md). **Partly gone:** its rules for floods gave way to [a door with a window](past-the-capacity.md).
- [Past the capacity: one door, and a budget for refusing](past-the-capacity.md)
- [Who loses a socket](sharing-sockets.md)
- [Find every place where the first to come was served first](the-quiet-and-the-greedy.md)
- [Gateways that keep nothing](gateways.md). **Mostly gone.** See [slices](slices.md).
- [A gateway is a filter and a position](slices.md). **Partly gone:** its margin for expiry gave way to [one view of a cursor](one-view-of-a-cursor.md).
- [One view of a cursor](one-view-of-a-cursor.md)
- [A storm on cold code](cold-code.md)
- [Spreading viewers, and their reloads](crowds.md)
- [Finishing a viewer before starting the next](finishing-a-viewer-first.md)
- [Watches](watches.md)
- [Kept values](kept-values.md)
- [Hiccups and refusals](hiccups-and-refusals.md)

## Clients and the outbox

- [Pages that are cut off](pages-that-are-cut-off.md)
- [A topic has an owner](topic-owners.md)
- [The application's part: a pulse and a checksum](pulse-and-checksum.md)
- [Requests that arrive late](requests-that-arrive-late.md)
- [Bounded resets in the outbox](bounded-resets.md)
- [What an outbox relay has not seen counts as late](outbox-coverage.md)
- [Last resorts for what the outbox cannot see](outbox-last-resorts.md)
- [A page may be `live` behind its topic](snapshots-newer-than-their-topic.md)
- [The shape of the client](client-design.md). **Partly gone:** a user is [no longer a token's `sub`](earning-live.md).
- [Earning `live`, and knowing the user](earning-live.md)
- [How the publishers keep order through retries](publisher-retries.md)
- [An outbox that survives restores](outbox.md). **Partly gone:** the scrub, as its section on earning `live` tells.
- [Libraries for backends](libraries-for-backends.md)
- [Event streams in place of sockets, and other places where the client failed](event-streams-in-place-of-sockets.md)

## Operating

- [Level 3 as the oldest](oldest-level.md)
- [A feature level that rises by itself](feature-level.md)
- [One plan for the heap](one-heap-plan.md)
- [Changing and watching a running cluster](operating.md)
- [Rolling without a majority to spare](rolling-without-a-majority-to-spare.md)
- [Rollouts behind a proxy](rollouts-behind-a-proxy.md)
- [When names fail](when-names-fail.md)
- [The console](console.md)
- [JVM settings](jvm-settings.md)
- [What an idle replica costs](an-idle-replica.md)
- [A replica and its floor](a-replica-and-its-floor.md)
- [Changing a running cluster](changing-a-running-cluster.md)
- [A Helm chart](a-helm-chart.md)
- [Answers for support](answers-for-support.md)

## Testing and measuring

- [A benchmark of slow hosts](a-benchmark-of-slow-hosts.md)
- [A scene in which work costs time](a-scene-where-work-costs-time.md)
- [A cheaper generator](a-cheaper-generator.md)
- [CI side by side](ci-side-by-side.md)
- [Checks that changed since 0.7.0](changed-checks-since-0.7.0.md)
- [Checks that changed since 0.8.0](changed-checks-since-0.8.0.md)
- [Judging settings](judging-settings.md)
- [A quick loop, and scenarios that rested on one seed](a-quick-loop.md)
- [The generator's own delay](the-generators-own-delay.md)
- [Testing the mended answers](testing-the-mended-answers.md)
- [Real storage in the simulator](real-storage-in-the-simulator.md)
- [Sweeping the simulator](sweeping-the-simulator.md)
- [What the audit found, run by run](audit-runs.md)
- [Open bugs with no test](open-bugs-with-no-test.md), and [marks that did not show](marks-that-did-not-show.md)
- [What each release up to 0.5.0 fixed](fixes-by-release.md)
- [What the fixes since 0.4.0 cost](what-the-fixes-cost.md)
- [Distance and faults on one machine](dev-cluster.md)
- [A load generator that checks two million viewers](load-generator.md)
- [The baseline](baseline.md)
- [Climbing to full scale](climbing-to-full-scale.md). Measured on a relay that is **gone**.
- [Forty machines, on hosts with nothing to spare](forty-machines.md)
- [Measurements of 0.4.0](measurements-of-0.4.0.md)
- [Earlier measurements](earlier-measurements.md). Releases up to 0.3.0.
- [One region of 40, on real machines](one-region-runs.md)
- [An outside test of the features](outside-test-of-the-features.md)
- [Five regions of 40, on real machines](five-region-runs.md)
- [Reading the five-region run](reading-the-five-region-run.md)
- [Tests that judged the machine](tests-that-judged-the-machine.md)
- [Beside JetStream](beside-jetstream.md)
- [Two tests that failed by chance](two-tests-that-failed-by-chance.md)
- [An outside test of residency, support and the libraries](outside-test-of-residency.md)

## The code

- [Three modules, and layers that show](the-house.md)
- [Rooms and names](rooms-and-names.md)

## After the five-region runs

- [The harder target](the-harder-target.md)
- [Commits off the beat](commits-off-the-beat.md)
- [The price of a move](the-price-of-a-move.md)
- [The port beside 0.5.0](the-port-beside-0.5.0.md)
- [Cheaper CI](cheaper-ci.md)
- [A last outside reading](a-last-outside-reading.md)

## Slow hosts, a cheaper replica, and feeds

- [A flow that the first overflow shuts out](a-flow-that-is-shut-out.md)
- [A host is judged by the time that it withholds](a-host-is-judged-by-what-it-withholds.md)
- [Duties go by burden, and stolen time counts](duties-go-by-burden.md)
- [A late port does more, and not less](a-late-port.md)
- [Statuses go behind events, and a full port takes few newcomers](statuses-behind-events.md)
- [The slowest 1%, and the heal](the-tail-and-the-heal.md)
- [Checks that changed during the work on speed](changed-checks-for-speed.md)
- [Batches in flight](batches-in-flight.md)
- [Compiling sooner](compiling-sooner.md)
- [Copies that feed themselves](copies-that-feed-themselves.md)
- [Feeds](feeds.md)
- [Going round a late copy](going-round-a-late-copy.md)
- [Moving a project with no lost edit](forwarding-a-project.md)
- [A heavy lane goes through a tree](heavy-lanes-go-through-a-tree.md)
- [Lanes in teams](lanes-in-teams.md)
- [Leaving a sick source](leaving-a-sick-source.md)
- [One rule sends viewers away](one-rule-sends-viewers-away.md)
- [Recent events in a ring: not kept](recent-events-in-memory.md)
- [Slices on the beat](slices-on-the-beat.md)
- [Striping a lane over several links](stripes.md)
- [The client port and its floor](the-port-and-its-floor.md)
- [The relay's share of the core thread](the-relays-share-of-the-core.md)
- [Where the time goes](where-the-time-goes.md)

## Storms, healing and overload

- [A slower beat on a full host](a-slower-beat-on-a-full-host.md)
- [A cheaper compiler](a-cheaper-compiler.md)
- [Requests on the beat](requests-on-the-beat.md)
- [Turning a crowd away](turning-a-crowd-away.md)
- [A cheaper handshake](a-cheaper-handshake.md)
- [A backlog moves one step for each round trip](a-step-for-each-round-trip.md)
- [A backlog's step ends with the quickest answer](a-step-for-the-quickest-answer.md)
- [TCP on a long link, and a full link that passed for a small one](tcp-on-a-long-link.md)
- [Margins on bad links](margins-on-bad-links.md)
- [Leaders report their queue](leaders-report-their-queue.md)
- [Doors on busy hosts](doors-on-busy-hosts.md)
- [Room for peers on a full network](room-for-peers.md). **Mostly gone:** [holding viewers back ends](holding-viewers-back.md).
- [Tests that raced](tests-that-raced.md)
- [A new reader's stumbles](a-new-readers-stumbles.md)
- [Reading the second five-region run](reading-the-second-five-region-run.md)

## Sources

- [Where the server and its dependencies disagreed](dependencies.md)
- [Assumptions, checked against their sources](assumptions.md)
- [What we take from other retained streams](retained-streams.md)
