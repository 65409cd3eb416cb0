# Publish through a neighbour

## The problem

Two firewall mistakes left every replica a path to the others, and the home its majority. On two regions of three, with 60 publishes a second spread over all six:

| Fault | Refused, from 10 s on | What `status` said |
|---|---|---|
| Two of the home's three cannot see each other | 355 of 1,801 | That too few disks were current, and to start a replica on an empty folder |
| One replica sees only its own region | 321 of 1,800 | "No problems" |

Events already went round both faults, since a replica can be fed through a neighbour. Publishes had one way each: the link to the leader, or the replica's own tunnels.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Move the lanes to a replica that all can see | Mends the first fault only, and only if there is such a replica. It also puts every lane on one machine |
| Fail `/readyz`, so that clients leave | Publishes from other regions still arrive by tunnel, and a replica that serves its subscribers well would lose them |
| Try any neighbour, and take the publish back if it has no way | No new message, but each election would send every waiting publish round the region, and the replica could not tell a lost home from a blocked one |
| Each replica tells its neighbours its ways, on a change (chosen) | Nothing is sent while nothing changes. The same news names the true cause for `status` |

A parcel's scope narrows with each hop inside a region (any way, own way, leader only), so it cannot circle, and a neighbour with no way hands it back unstored. Longer chains would need a count of hops and a guard against stale loops; they take several broken links in one region, and were left.

A detour starts only after 250 ms without a way. When a leader freezes, its followers give it up at slightly different times. The first would otherwise send to one that still believes in it, and a publish that could have waited for the election would get 504.

With this, neither fault refuses a publish, and `status` names the replica or region that cannot be reached.

## A 503 that took a second

The audit once saw a 503 take 1.04 s, 2.02 s after a home lost its majority. I guessed that a busy leader steps down late, and holds publishes until then. It does, but only until 1.8 s, or 0.1 s after its own pause: my test of that passed without any fix. The audit's scene, one replica frozen and two killed, did not repeat it in 40 simulated seeds either, through replicas or gateways. The cause is not known, and the scene is kept as a test.

The search did find a related case. A leader whose followers answer but cannot write never steps down, so it held publishes for 3 s and then said 429, while other regions said 503 at once. It now goes by the same sighting as everyone else.
