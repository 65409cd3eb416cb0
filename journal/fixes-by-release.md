# What each release up to 0.5.0 fixed

The fixes, gains and costs of each release, as they were listed at the time. [The changelog](../CHANGELOG.md) has what a user must act on, and [`bugs/`](bugs) has the causes.

## 0.5.0

### Fixed: lost events

- A folder that had run apart from its region, or one old backup, could replace a healthy majority's events. A [stray](../docs/guides/stray-folder.md) now starts over beside a working majority of the same voters, and otherwise keeps its data and takes no clients. One that looks sound holds up a recovery until it is moved aside.
- Another region, or a gateway, could take one machine for a whole home. A region could go back to a dead epoch, or miss a rollback that it, or one of its replicas, had witnessed. A voter that had missed a change of members could hide the loss of most disks.
- A machine that runs with a config file of its own now stops taking publishes once its region reaches it, in a cluster with a name. Gateways do not use one that came back from an image of before its region grew, even one that holds 0.4.0, once the region is upgraded.
- A backup copied over a folder served dead events, and could then end every replica for good. A lane with a wrong number now stops by itself.
- One failed read could erase a lane. A replica now refuses to start and names the file, so a real bad sector needs an operator.
- `lantern vouch` could erase the only sound disk, or overlook a voter that had just been added.
- Two clusters with no name stored and served each other's events. In such a cluster, a replica that moves to a new address now waits up to 7 s.
- A restored marker let numbers be given out again. It now counts as a reboot, and so does `chown` of the marker. So did data volumes that went back to a snapshot: a small file in `/var/tmp` or `$CACHE_DIRECTORY` now shows that, at whatever path the volume returns, and so does a gateway that has seen more.
- A home of one called events `expired` when it had lost their files. It now fetches them from another region, and refuses publishes for up to `max_hold` while a replica that may have them is silent.
- Holds ended when disks were merely short, and a slow replay was reset after 15 s. A home with short disks now refuses its heaviest projects until they are full, the region returns or `max_hold` ends. A replay can keep its events for 150 s, on each replica that its gateway might move to, while there is room.
- After a restore, events a second old could expire, and a cut-off region lost its hold.
- A region whose name starts with `origin-` had its logs deleted.
- Live viewers were reset and missed events while a column was replaced, or while a growing region's newcomers could not reach its voters. Homes now hold events meanwhile.
- Copies of one process drew the same keys, so the publishers lost events.

### Fixed: holes and crashes

- The outbox lent its owner's rights to every login, ignored a libpq service's TLS settings, and could log a password.
- Trailers, long ids, large tokens and arrays for several homes could run a process out of heap, two of them with no token. Large tokens now share [`token_bytes`](../docs/limits.md), and get 1013 past it.
- Many small events from many homes, or half-sent requests on many cores, could exhaust a small heap. Small heaps now have smaller buffers and fewer threads.
- The React hooks could open one user's client with another's token.
- A request that was held open could publish after `exp`, and one token could count as many users. A reset through a 0.3.0 peer could skip numbers with no grant; it now gets 403.
- Sockets, subscriptions and tokens could together exhaust the heap. They now share `client_bytes`, so viewers who share no topics are refused sooner.
- A token for another service passed when no audience was set. A key set that lists no usable key for 5 minutes now withdraws its keys; an outage still keeps them. One malformed entry kept a whole set from being taken up.
- A machine that was reverted with its memory repeated UDP nonces. Each packet now costs an HMAC.
- A message from a replica that made no sense ended a gateway.
- A second `lantern init` wrote over the operator's own key.
- A replay during a rebuild could end a replica, and a rollback a gateway.

### Fixed: wrong answers

- The publishers, and our HAProxy file, could say "not stored" of an event that was stored, or store it twice. An event or reset that was given up could land after a later one. `outcome_unknown` now comes up to 14 s after the last attempt, and a publisher's first request to each server is refused, once an hour, to learn its time. Behind a load balancer, a new publisher's first event may meet every server.
- A slow retry could arrive after its key had expired, and be stored twice or fail with `wrong_seq`. It is now refused, so an overloaded uplink stores up to a third less.
- A publish that got 503 could be served after a restore. One that a deposed leader has written now gets 504.
- Outbox pages stayed `live` and wrong after a deletion, a change with no event beside an edit, a swapped column, a renamed enum value, a detached partition or a copied database, and while the relay did not know that rows were late. Any change to the columns of `boards`, or to their enums, now reloads every page, and pages from a standby say `lagging` for their first 5 s.
- Outbox pages also stayed so for good after a foreign publish, an old `txid`, a restore with the clocks behind, or a relay's stalled read. Relays now sweep the boards, at up to 1,000 refused publishes a second for each home, which show as `wrong_seq`.
- They stayed so when the application moved to a promoted standby and the relays did not. A standby that leaves now reloads pages once edits stop, and freezes them if it also serves their snapshots. A page of a board that does not exist is not `live` on its first events until a snapshot has the board.
- A home that went back by less than a heartbeat left pages with cached snapshots `live` and wrong. Any new epoch now starts a generation.
- A replica that had yet to hear of a home's new epoch reset its cursors into the old one. They now wait, or get `not_ready`, and so can another topic's cursor before its reset. An empty folder could copy a dead epoch from a neighbour.
- `follow` believed a snapshot of the old epoch after it had seen an event of the new. A backend that keeps its highest receipt, and not its last, now leaves such pages `catching_up`.
- Another topic's cursor skipped events. In a new cluster or epoch, each topic has its own epoch text, and such a cursor gets `unknown_cursor`. Existing cursors are unchanged.
- A gateway could stay in a dead epoch after its replica had gone, and a replica stayed ready in one that most of its neighbours had left. Moving folders away and back reset every viewer, and so did a reboot after a restore.
- After a restore, `follow` skipped new events. A cursor from the future passed on a shared topic, and old heartbeats counted as fresh.
- An event stream could get a needless reset after `not_ready`.

### Fixed: stops and refusals

- A disk that had filled never freed itself, and two regions could stop each other for good. A nearly full replica now stops taking events a little sooner and sends its viewers to its neighbours, and a lane carries its dictionary again every 4 MiB.
- A full disk also stayed full after a lane's dictionary had lapsed, across a new epoch, and long after another program had stopped filling it.
- A region that was heard but could not keep up held events until the home refused everybody. Its hold now ends at `max_hold`, and its viewers are then reset.
- A dead replica, or one with a hung or full disk, counted as having room, and as a spare for `/stopz` and `members remove`. With one of three down, a short disk on another now gives 429.
- Slow disks left lanes without leaders, or had their home taken for lost, and one large request deposed them. Publishes to a leader whose network has just been choked can now fail for about 5 s.
- Damage was never repaired over a long or thin link. A region that could only call out gave no snapshot. A source that offered a lane and could not send it was tried for ever. A restart in a refill, or while DNS was down, kept a replica from serving. A gateway now waits for its own name, where it used to exit.
- A home that needed a follower whose disk had filled stopped for good. Another program that filled a disk also took its reserve.
- Erasing was late with millions of topics, and expiry with a long `retention`.
- A restore over the folders, or from backups of running replicas, never served again. Such a backup now counts as of when its segments were read, and other regions supply its end. SIGTERM did not end a replica whose disk hung, and could exit 70.
- Gateways clung to a cut-off replica while another region was down, and lost every source when a second region was added.
- In the outbox, one board could stop every reset, a large backlog was never sent, and some boards reloaded for ever. A relay now starts no generation while its clock is behind the last one's start.
- An idle replica refused viewers for bytes that nobody held, and one with no keys yet answered 401 in place of 503.
- The Java publisher could hang, the React sample reported an error on every load, and one valid event, or one topic that was not ready, could stop `lantern tail`.
- Boards with refused topics delayed others. Pages never became `live` from a standby whose clock was ahead, or after a restore under another name or a late switch of database, or once a schema was given the relay role's name. A deleted board could not be made again while its old rows waited. Requests could not share a `Publisher` on Cloudflare's runtime.
- One user could take all room for gateways' topics, and one project's flood of connections turned others away. A load below the capacity was refused at a sudden start, after a reroute and after an overload, which retries could prolong. With fsyncs of 60 to 100 ms an overload did not end; a slow or far home may now queue 170 ms more during one.
- Readers that wait for the spill file are woken 16 at a time, so that they delay others less.
- A publisher that shut its sending side got no answer, and a reader that did lost the end of a large page. A lost home's 503 came late beside a large request, or after a one-way cut; such a cut of 1.9 to 2.8 s now gives 503s.

### Fixed: between regions

- Some topics never arrived when one replica was out of reach. Thin hosts, or one busy topic, left regions ever further behind. Another replica now stands in after 2 to 4 s, once both regions are upgraded.
- Events entered a region twice on a link that reordered, with a snapshot, beside a neighbour that was heard late, and in five rare cases. A loss can now be repaired 300 ms later, and a new puller waits up to 3 s for a late neighbour.
- Lanes went back onto a link that had just slowed, a longer delay was reported as a full link, and a bottleneck was believed for minutes after it had gone. Busy hosts kept a link with policed UDP from trying TCP, and each pair of replicas had to find that out anew.
- A home that had been cut off left a third of its egress unused while the others caught up.
- A region that caught up through a capped egress delayed the others more than it does now. It is live 1 to 2 s later for that.
- In a region with columns, a replica that was far behind kept its viewers.

### Fixed: the operator's tools

- `/stopz` counted on a replica that was stopping. It now counts on none that is starting either. `/votez` said yes on a replica with no token keys. `vouch` could not name a voter that had left the config file.
- `members` could report a change before it had committed. Shrinking from 16 ended where no replica might restart, so `members remove` now leaves four keepers in a column.
- A `ca` file that refused every peer was taken into use, and so was a renewed peer certificate that did not name its process.
- No alert paged for a voter that was cut off or had a hung disk. `status` missed gateways' keys and limits, and a region's last gateway stopping. It forgot a lost gateway when a replica restarted, and blamed the network for a replica that had just started. It blamed capacity for damage in a home of one, and gave up on healthy replicas when its own cores were busy. `/stopz` said yes while a rebooted region waited for all its replicas.
- `prepare` kept an old cache after an upgrade, `init` did not copy `jwt.key.next` or a public key, and the console had six small faults.

### What the fixes cost

Latency after a link fault is as in 0.4.0, and a busy cluster uses about 6% more processor time. [The journal](what-the-fixes-cost.md) has the runs.

[The known issues](../docs/known-issues.md) list what is still broken.

## 0.4.0

### Fixed: wrong answers and leaks

- The React hooks could show one user another's board, and go on after a sign-out.
- A gateway could serve events from before a requested reset, under a `head` that included it. So could a replica, from memory.
- A gateway, or a replica whose port was flooded, reset young cursors as expired. A gateway could also stay in a dead epoch while ready.
- Events could expire early, when the voters of one lane or the one disk of a small region ran short for a moment.
- Pages stayed `live` and wrong under row-level security, after a failover that left the old primary running, and when a board changed with no outbox row. Each heartbeat now proves the tables, and [the manual](../docs/left-to-you.md#condition-5-true-events-and-current-snapshots) lists what it cannot see.
- A slow, clogged or suspended page said `live`. That now runs out unless a round trip renews it.
- Any publish token could break a board for good, with a reset to the highest number.
- The outbox did not verify PostgreSQL's certificate.
- Expired events stayed on disk, for ever on a quiet cluster. They are now [erased](../design/storage.md#erasing) within 5 minutes, and so are the logs of a region that was removed from the config file.
- A puller that stepped down dropped pieces, which then crossed the link again.

### Fixed: stops and delays

- Past its capacity a region stored almost nothing in time, and stayed so. It now [stores what it can and refuses the rest](../design/overload.md). A project that opens more than about 1,250 publishing connections a second for each core, while publishes wait, is refused on the rest, so keep connections open.
- One slow host set a region's p99. A replica whose work waits far longer than its neighbours' is now [sick](../design/health.md) even if it never pauses. If its viewers stay behind, it fails `/readyz` and sends them away with 1013.
- The relay took slow hosts for full links, kept detours long after their cause, and was slow to relieve a full egress.
- While DNS was silent, a short blip stopped a region until DNS was back.
- An event stream with no cursor was refused on a gateway, for any topic that nobody there followed.
- Changing the HMAC secret refused publishes. The old and the new can now overlap.
- After a home had lost its history, a region could wait for ever on a parent in the old epoch.
- Another project's flood or replay held up resumes for many seconds.
- With gateways scraped, the paging alerts could not fire. nginx passed on a 503 during a restart, and HAProxy kept a page's WebSocket on a dead connection.

### Faster

- In a region of 16 or more, each [column](../design/columns.md) keeps a half or a quarter of the other homes' lanes, and followers pass a leader's entries on. A replica of 40 takes in less than half the bytes.
- A TLS delivery and a returning viewer take less processor time, and so does a small region under light load. [Performance](../docs/performance.md) has the figures.

### Known to be worse

- On hosts that keep stalling, a home can refuse a few percent of publishes that 0.3.0 stored late.
- A replica with a very small heap can delay or send away its viewers while a thousand others stall. [The audit](audit-runs.md#the-result-of-050) has the cases.

### Added and changed

- Publishers in TypeScript and Java, and so `lantern publish` and the outbox, spread their retries, honour `Retry-After`, and keep a budget of retries for each home.
- `lantern status` names a slow replica, a home that is refusing, each column's whole keepers, a DNS fault, a dead link, and a disk that refuses writes.
- `lagging` lasts until the lag is under 500 ms, or has been within 1,000 ms for 3 s.
- An event stream stays open if only some of its topics are `not_ready`.
- `useBoard` takes a `key`, clears its board on `forbidden`, and says why loads fail. The client loads under Jest with jsdom.
- `lantern bench` has publishers that give up and retry, and says when its own connections are the limit.
- There are systemd units for gateways and the outbox. The archive's example and benchmark run.
- `serve` and `gateway` no longer load the PostgreSQL driver or the load generator.

## 0.3.0

### Fixed: wrong answers

- After damage to a file of idle topics, a leader could give out a number twice.
- A cluster with a stale peer address could join another and mix their events. Processes now [refuse another cluster](../design/transport.md#cluster-names), and both say so.
- A page could say `live` on a wrong board: after some restores of its database, after `load` returned an error's body, or after `apply` threw. It now reloads. So does one whose `load` hangs, and one that cannot reach Lantern shows its snapshot.
- `useLantern` went on with the old user's token after a switch of user. Renewing a token given as text no longer blanks the board, and a copy of an event keeps its `json`.
- A region that copied a lane again after its home was restored reset its subscribers into dead epochs, and sent them old events.
- After a home had lost its history, one folder from before the loss could stall its recovery for good, or bring the old epoch back.
- A replica that was killed during a checkpoint, and then lost power, could lose its topics' numbers and count as a lost disk.
- A reverted machine went unnoticed where NTP only slews the clock. The hardware clock is now read too.
- A replica that had been away for longer than `retention` counted as a lost disk. With one real loss beside it the epoch changed, and with one replica down the region refused publishes.
- A gateway could reset a cursor that had not expired, behind others' slow replays, or one that had come ahead of its head. Events now outlive `retention` by 1.5 s.
- A gateway lost topics when it moved to a replica that was nearly full, and stayed on one that could not publish.
- Events entered a region twice when a sender paused, or when TCP stood still in place of UDP. [A pause is no longer taken for a cut](../design/relay.md#a-pause-is-not-a-cut).

### Fixed: stops and delays

- After a short outage of a home whose egress was full, regions could fall ever further behind. The relay trees are now [planned](../design/relay.md#planning-the-trees) from what each link and egress can carry.
- A feed stalled on a path with an MTU of 1,380 or 1,390, and fell ever further behind where UDP was policed. UDP now works from an MTU of 1,280, a policed link moves to TCP, and `lantern status` names the cause.
- A replica with many gateways never caught up after a pause. Gateways now [take slices of the log](../design/gateways.md), and resume from their position on any replica.
- A replica that cannot reach a leader or another region publishes through a neighbour, and `lantern status` names what it cannot reach. It used to refuse, and to advise emptying folders.
- A log pipe that was not read stopped the replica, and a slow disk under stalled readers held up other clients.
- Behind the nginx and HAProxy files, a rollout left clients offline, and an outage ended event streams for good.
- Publishes could queue without bound on a slow link to a leader, and those from gateways did not count against the replica's limit.
- A quiet project or user was still refused for another's flood on a full link, unread history, half-sent bodies or unread replies. Disks that run short now slow the projects that store most, and not single topics.
- A busy project that filled its share of publishes during one outage could go on being refused. A flood now delays other projects about half as much, and gets about half as much stored while they publish.
- New connections could wait seconds behind clients that pipeline reads, and a busy port accepted sockets slowly.
- A link stayed on TCP after a replica moved, if its name moved later. UDP keys never expired. A kernel that refused `UDP_GRO` or `IP_MTU_DISCOVER` stopped `serve`.
- In the outbox, a clean restart of PostgreSQL made every viewer reload, one locked board or a long snapshot delayed all boards, and large rows could take any amount of memory. Its settings no longer reach other users of PgBouncer, and it honours `channel_binding`.

### Added

- Pages say `lagging` when the outbox stalls, and have its lag. `lantern outbox --admin` serves probes and metrics, and there are alerts for them.
- `lantern status` and the console name [lost gateways](../docs/status.md#lost-gateways), and [links and egresses that are full](../docs/status.md#bottlenecks). The console has a tile for each gateway, sets loss and egress under `lantern dev`, and can change its token.
- `GET /v1/homes` lists the regions, and `lantern.renewToken()` fetches a token early.
- `npm install` from a git URL gives the client. The archive has the example app. `lantern --version` tells releases apart.
- The manual is eleven pages, from [getting started](../docs/getting-started.md) on. Each mechanism's rules and formats are in [the design notes](../design/README.md).

### Faster

- A replica serves its gateways with less than half the processor time.
- Returning clients share passes over each lane, on several threads, and gateways get their pages still compressed. `bench/viewers/storms` times that, and `lantern bench --light-gateways` puts many gateways on a replica from one machine.

### Smaller fixes

- A region that was cut off catches up sooner, and no longer keeps a live region behind through the same egress.
- On a gateway that had lost its region, a board said `catching_up`.
- The console showed a sick replica as well, hid most problems, and did not fit long region names. With `--auth`, its demo board lost moves after a restart.
- Node's `fetch` took a crash for the clean end of an event stream.
- A certificate chain that was joined with no final newline, or with byte order marks, lost its intermediates.
- Deleting the Kubernetes StatefulSet could wait for a day.
- Repairing a log while another region was cut off took many seconds for each damaged stretch.

## 0.2.0

### Added

- `{"topic": T, "reset": true}` tells a topic's viewers to reload.
- `lantern gateway` serves clients with no log and no vote, so connections can be added by starting a process. Run `lantern init` again for its certificates, and try it with `lantern dev --gateways N`.
- `lantern dev` can lose, reorder and jitter packets, and cap a region's egress. `bench/regions/links` times link faults.
- `lantern outbox` publishes a PostgreSQL outbox, and mends open pages after the database or a home loses history. Both publishers have `reset`, and `lantern publish` has `--reset`.
- The client has React hooks, `onState` for each subscription, and any number of subscriptions to a topic. It loads with `require`, works in reactive proxies, and says why it cannot connect.
- An example app, and files for nginx and HAProxy.
- `lantern status`, the metrics and the alert rules name a sick replica, a limit that is 80% used, and a project that is being refused. There are histograms of acknowledgement, fsync and delivery time.
- `heartbeat=S` on WebSockets and event streams, the settings `auth.issuer` and `allowed_hosts`, and `d` as a unit of time.
- A refused token, an unfit certificate, and a publish in UTF-16 or gzip each get a message that names the cause.

### Fixed

- One project's flood of publishes or keys got every project refused. Now only [that project](../design/client-port.md#shares) is.
- After 25 million topics no new one could be made. Idle topics' numbers now move to disk.
- Catching up on events that compress well could take all of a replica's memory.
- Publishes to another region go round a full or lossy link, and those that are out when a link is cut no longer get 504.
- A home's new epoch now reaches a region by a detour too, and a region no longer follows a parent that is far behind.
- A client that resumes no longer waits behind others' large replays.
- Deleted or damaged log files are fetched again several times faster. A bad sector no longer keeps a disk counted as full, and a file that is cut short during a replay no longer stops the replica. A home of one replica keeps its other events when it loses its oldest.
- A rolling restart could stop a region, since a replica is ready before it votes. Wait on the admin port's new `/stopz` and `/votez`, as the [documented steps](../docs/guides/upgrade.md) and the Kubernetes manifest now do.
- A visible page leaves a frozen replica within 5 s, not 35, and `onStatus` says `cut_off` while there is no connection. A wrong device clock no longer drops connections.
- The console shows no health that it does not know, asks before `wipe`, counts gateways, and works under a path prefix and on a phone. Its demo board outlasts `retention`.
- A large event arrives over a slow link, and a slow uplink stores a batch. One home that is down no longer moves a publisher's other homes off a good replica.
- A home whose folders were restored from a backup gave numbers out again under its old epoch, so old cursors skipped events. Copies of a folder or marker, and reverted machines, are now noticed, and a home that recovers asks the other regions first. For block snapshots, see [the promises](../docs/epochs.md).
- A replica with a hung or slow disk, or a starved processor, gives up the lanes that it leads and pulls, and earns them back slowly. `/readyz` gives 503 while its disk hangs.
- One full disk no longer ends the hold for a cut-off region, and a restart no longer renews `max_hold`.
- Another region's full disks no longer refuse a home's publishes. That region is served by the replicas that have room, and counts as cut off if none has.
- With `jwks_url`, a token that the same provider made for another application was accepted. With auth off, a page that pointed its own name at a replica could read any topic.
- `"key": ""` made a topic's later events duplicates, and a misspelt `key` or `seq` was ignored.
- A stopping replica refused publishes before a load balancer could notice.
- Event streams are chunked and name their charset, so stock readers get each event at once and see a crash as an error.
- Idle publisher connections last 620 s, and a slow upload or download is no longer cut off while it moves.
- Sockets with no token, or one user's sockets, subscriptions and unread history pages, could lock everyone else out. They now [go first](../design/client-port.md#shares), and show in the metrics.

### Faster

- Feeds are under a second late from the moment that a link is cut, capped or slowed, ride out lost packets, and use two links when neither has room alone. Links of up to 3 s one way work.
- The TypeScript publisher takes a quarter less CPU for large events.
- Compressing and applying events no longer hold up heartbeats, and use more cores where there are more.
- A large, busy region that loses many replicas publishes again sooner: candidates no longer split the vote, and slow commits no longer shut publishes out of a lane.
- `lantern prepare` makes an ahead-of-time cache, with which replicas and gateways start sooner.
- A busy replica is no longer taken for a silent one, each puller has a standby, and the viewers in a large home no longer wait for the next batch to see an event.
- A replica that is short of CPU lets more of a connection's events share each write.
- A publishers' thread could read only 16,000 requests a second, however idle the machine.

## 0.1.1

### Fixed

- A replica with a damaged disk could reset cursors that had not expired, if it had lost a lane's oldest file and also a later part or a dictionary. It now fetches the lane again.
- It could also wait for ever, if the damage began among expired entries, or crash at every start, if it had lost a segment's header, its map and the journal. Start a replica that is already crashing so on an empty folder.
- A segment that is deleted while it is being written is repaired at once.
- A reader that stalls inside a large event is no longer closed when many do so.
- A subscriber that resumes a few events behind is no longer told too small a `lag_ms` before it has them.
- A token runs out on time even if the wall clock jumps forward.
- Half-sent requests, WebSocket messages and TLS records are bounded for the whole replica, and unread history pages no longer hold up new connections.
- An event stream's `id:` follows its `data:`. Parsers that take an id at once, such as version 2 of npm's `eventsource`, skipped an event that was cut short. If your own parser expects `id:` first, make it take both lines in either order, as the standard says.
- A publish that a frozen replica finds in a connection that has timed out is dropped unread.
- HTTP: `HEAD` works for history and the client script, a 405 has `Allow`, and a target may be a whole URL.
- `lantern init` stops if `ca.pem` or `jwt.key` is missing but a replica's folder holds it, and no longer overwrites the cluster's keys.
- `lantern status` names replicas whose auth, TLS, origins, `drain` or cluster name differ. It also reports a difference until this upgrade has reached every replica.
- A fetch from `jwks_url` ends after 6 s. An answer that trickled in stopped all later ones.
- Every command refuses arguments that the locale has garbled, and `bench` refuses blank, fractional and repeated settings.
- The TypeScript `publishJson` keeps lone surrogates.
- `LanternCannotPublish` fires when a whole region is down, and `+Inf` no longer silences `LanternLagging`. The nginx example accepts 4 MiB publishes.

### Faster

- Reconnect storms catch up sooner, from memory and from a cold disk, and a replica at the full event rate needs less than half the heap.
- A region catches up sooner over a long link that loses packets, and lanes change route less. A full link is left up to a second later. Unless replicas run as root, install the new `90-lantern.conf` and load `tcp_bbr`.
- A publish that was sent to a frozen leader gets its 504 after about 0.5 s, not 1.5.
